# `check` only warned of an outbox that refused every call
- **Found by:** the independent test of the operator's tools (case operator/09; row 2.9).
- **How it showed:** An outbox that was full by bytes was "99% full", and `check` exited with 1.
- **Cause:** A send that would pass the limit is refused, so the bytes stay under it. `check` wanted 100%, of the limits in
  kernel.toml, which need not be those in force.
- **Fix:** The kernel reports how full each outbox is. One is full if it has no room for a send like the last that it refused.
- **Test:** `an_outbox_that_refuses_calls_a_few_bytes_short_of_its_limit_is_critical` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** Two fields in the admin API. `check` warns at a kernel that still runs an earlier program, which does not report them.
