# `why` blamed the bank that had answered, and showed another payer's payment
- **Found by:** the independent test of users' steps and that of suspicions (user/22, suspicions/37).
- **How it showed:** A timeout's whole length was put down to the sound ledger's end. An account that had paid nothing had an open payment.
- **Cause:** An end was taken to begin at the last vote, and a missing answer counted for nothing. Open calls are found by text alone.
- **Fix:** The evidence has the time of a late decision, from which ends and their spans begin, and the ledgers that have yet to answer. With `--payer`, `why` asks the escrows whether that payer has the ID, and says that an open call may be another's.
- **Cost:** A comparison each time that an open try is advanced.
- **Test:** `a_timeout_is_blamed_on_the_ledger_that_is_away_and_an_open_payment_only_on_its_payer` in crates/cli/tests/commands/slow.rs. It was seen to fail without the fix.
