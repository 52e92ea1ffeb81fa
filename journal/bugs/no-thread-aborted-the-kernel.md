# A call aborted the kernel if no thread could be started
- **Found by:** the independent test under stress (stress/05).
- **How it showed:** SIGABRT with "OS can't spawn worker thread", under a limit on tasks.
- **Cause:** Tokio's `spawn_blocking` panics if its pool is empty and cannot grow.
- **Fix:** One thread stays in the pool, so work is queued instead, and another is tried for every 3 s. Keeping every idle thread was rejected: they would
  use up the limit for good, and no long crank could run.
- **Cost:** One sleeping thread, and a short-lived one every 3 s.
- **Test:** `a_call_waits_while_no_thread_can_be_started` in crates/cli/tests/node/odd_machines.rs, seen to fail without the fix.
