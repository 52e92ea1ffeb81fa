# Overdue timers ended in the order of their making

- **Found by:** the independent test of TypeScript vats (typescript/14).
- **How it showed:** After a restart a deposit paid out before its interest.
- **Cause:** Waits that were over ended by their IDs.
- **Fix:** They end by their deadlines, and all that follows from one runs before the next. Answers come last if a
  deadline woke the call.
- **Cost:** None.
- **Test:** `timers_that_are_overdue_end_in_the_order_of_their_deadlines` in
  crates/typescript/tests/typescript/waits.rs. It failed without the fix.
