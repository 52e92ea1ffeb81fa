# A long chain of returned promises held up every vat for minutes

- **Found by:** the independent test of the core (case core/104). No release has it.
- **How it showed:** a million promises that each followed the next were settled with 2 MB. Another vat's call was open after 61 s.
- **Cause:** each counted as a copy to be logged, though it died at once. So a batch ended every few promises, and logged the value again.
- **Fix:** a settled promise that dies before it is logged gives back what it counted for.
- **Test:** `a_long_chain_of_returned_promises_does_not_log_its_value_again_and_again` in lab/sim/tests/scenarios/large_steps.rs.
- **Cost:** None.
