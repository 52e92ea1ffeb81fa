# Yen bought euros after ledgers were given currencies
- **Found by:** the independent test of money (money/03).
- **How it showed:** An escrow that had not connected again settled between them.
- **Cause:** Only the escrow checked currencies, by its copy from `connect`.
- **Fix:** Such a ledger holds only tries after the number at which their escrow says that it learnt the currency. Renewing at `join` would pass tries drafted during that round trip. Left: a ledger that 0.6 gave its currency, and an escrow restored with no directory from before it reconnected.
- **Cost:** Two acts and a message. An escrow of 0.6 cannot settle at such a ledger.
- **Test:** `ledgers_that_are_given_currencies_hold_nothing_that_was_drafted_without_them`. It was seen to fail without the fix.
