# An escrow that its operator opened never freed a hold whose terms were lost
- **Found by:** the independent test of recovery (recovery/18).
- **How it showed:** The money stayed on hold, and nothing listed it.
- **Cause:** Only a ledger's last report began that errand, and only if the escrow was sure by then.
- **Fix:** It also begins when the escrow becomes sure.
- **Cost:** None.
- **Test:** `an_escrow_that_its_operator_opens_frees_the_holds_whose_terms_are_lost` in vats/settlement/tests/settlement/gate.rs, which failed
  before the fix.
