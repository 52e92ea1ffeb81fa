# Two settlements that waited on each other kept their money on hold
- **Found by:** a check of 0.5.0's promises, with a broker that gave each of two settlements the other's result as its `when`.
- **How it showed:** After 75 s both were pending, with no alarm. The escrow of 0.4.0 ended them in 6 s.
- **Cause:** The escrow awaited the first of the `when` and a waker of its own, which was open for a year. The kernel counts any promise outside a cycle as a way out.
- **Fix:** A promise that is open until `Time::NEVER` is no way out, since nothing says that it will settle. The waker is one.
- **What would not do:** A timed wait on the `when` alone is a way out too. So is a join that a helper call rejects, which was the first plan. A plain wait
  on the `when`, with lost holds left to another call, would keep a refund from its client for days.
- **Test:** `settlements_that_wait_on_each_other_end_within_a_minute` in vats/settlement/tests/settlement/deadlines.rs.
- **Cost:** None in cranks. The escrow's own kernel must be of 0.6.
