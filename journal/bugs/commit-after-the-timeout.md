# A settlement with a timeout of 1 s committed after 22 s
- **Found by:** a check of 0.5.0's promises. Storms had commits up to 3 s late.
- **How it showed:** The ledgers' answers waited behind 30,000 other calls, and the kernel was then down for 20 s.
- **Cause:** A wait's deadline is cancelled when its call is queued to resume, and the escrow never looked at the clock again. An upgrade also began the timeout afresh.
- **Fix:** The deadline is part of the settlement's saved state, and the one crank that can commit compares it with the clock.
  The arbiter needed no change: the kernel compares its verdict's deadline with the clock inside the crank that rules.
- **Test:** `answers_that_wait_in_the_escrows_queue_past_the_timeout_commit_nothing` in vats/settlement/tests/settlement/late.rs.
  A first test, which crashed a busy kernel at several steps, passed on the module of 0.5.0 too. This one runs that module as its control.
- **Cost:** An escrow that is behind by more than the timeout refunds what it would have committed. The steady clock does not count the time that
  a reboot or a failover loses. The wall clock does, but its jumps would end timeouts early.
