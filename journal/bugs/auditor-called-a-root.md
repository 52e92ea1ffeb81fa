# An auditor's `proof get` was recorded as a call by a holder of the root
- **Found by:** the independent test of suspicions (suspicions/30).
- **How it showed:** Naming a ledger left lines that looked like those of a leaked URL.
- **Cause:** The gateway called `evidence` on any vat, whatever that method did there.
- **Fix:** It refuses a vat that does not list `evidence` among its reads.
- **Cost:** A user's own escrow must list it.
- **Test:** `an_auditor_makes_no_call_on_a_vat_that_is_no_escrow` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
