# A promise in a `Box` or a transparent newtype was followed

- **Found by:** the independent test of the Rust SDK (sdk/09).
- **How it showed:** A caller waited for the whole job instead of getting its ticket, and then got an error.
- **Cause:** Only wrappers that serde shows to the encoder were marked.
- **Fix:** The result's type alone decides. `Resolver::fulfil` never follows; `follow` does.
- **Cost:** An untagged enum of one's own is no longer followed. `Eventual` is.
- **Test:** `a_promise_within_a_result_is_not_followed` in crates/testkit/tests/sdk/values.rs. It failed without the
  fix.
