# While one ledger's backlog drained, the escrow's other settlements waited 5 s
- **Found by:** the independent test of scale (case scale/07; row 3.3).
- **How it showed:** p99 went from 0.02 s to 5.2 s at a ledger that was never cut off.
- **Cause:** each commit that joined the crowded outbox throttled the vat. The peer's answers were still taken, and queued in front of everyone else.
- **Fix:** a crank that finishes a call with a few short sends earns no such delay.
- **Test:** `a_vat_that_answers_a_peers_backlog_keeps_its_other_callers_prompt` in lab/sim/tests/scenarios/bystanders.rs.
- **Cost:** None.
