# The Rust client's default `Screening` screened nothing
- **Found by:** the independent test of the client libraries (clients/02).
- **How it showed:** A credit committed, and its hook was never asked.
- **Cause:** A derived `Default` sent two empty lists. The ledger's default applies only to a field that is left out.
- **Fix:** The default is the ledger's: every credit and no debit. The client's other defaults were read, and agree with their vats'.
- **Cost:** None.
- **Test:** `the_default_screening_covers_every_credit_and_no_debit` in crates/client/src/settlement.rs, seen to fail without the fix.
