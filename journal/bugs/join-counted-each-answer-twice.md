# `try_join_all` counted each answer twice

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** It trapped on 18 MiB of answers, where the limit is 32.
- **Cause:** It fetches each outcome to see whether it is a rejection, and then to read it.
- **Fix:** The kernel charges a crank once for each promise's value. Calls to the host may use a 32nd of the fuel that a
  crank earns.
- **Cost:** A look-up for each outcome.
- **Test:** `a_join_counts_each_answer_once_against_the_limit_on_bytes` in crates/testkit/tests/sdk/messages.rs. It
  failed without the fix.
