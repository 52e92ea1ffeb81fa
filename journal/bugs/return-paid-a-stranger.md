# A return paid a stranger if its payment came through another escrow

- **Found by:** the independent test of banks (banks/04).
- **How it showed:** Two escrows used one name for different ledgers. The return went to that account number at the
  wrong one.
- **Cause:** A line names its payer's ledger as its own escrow does, and the bank gave that name to the hub.
- **Fix:** The line's escrow gives the ledger's address, and the hub gives its own name for that. The bank asks as soon
  as it reads a payer's first line, so a return outlasts that escrow.
- **Cost:** A return takes one more round trip, and needs a ledger, an escrow and a hub of 0.7. If the escrow was lost
  before it answered, the payment can only be paid back by `pay`.
- **Test:** `a_return_goes_to_the_ledger_that_paid_whatever_its_escrow_called_that` in
  vats/payments/tests/payments/returns.rs, which was seen to fail without the fix.
