# A call that had sent a list to many could not resume

- **Found by:** the independent test of the Rust SDK (sdk/10).
- **How it showed:** Every list was applied, and then the call and each retry ran out of fuel.
- **Cause:** A replay wrote and checked every argument again, but earned no fuel by sending it.
- **Fix:** A replay checks no arguments, and writes only the first 64 KiB of them.
- **Cost:** A replay that differs only in later arguments is not noticed, and can pair an answer with the wrong question. That is a known issue.
- **Test:** `a_replay_does_not_write_again_all_that_its_call_has_sent` in crates/testkit/tests/sdk/messages.rs. It
  failed without the fix.
