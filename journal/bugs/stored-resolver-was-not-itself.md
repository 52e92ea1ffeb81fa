# A stored resolver or promise was not equal to itself

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** `indexOf` gave -1, so another client's resolver was removed.
- **Cause:** Each read made a new JavaScript object.
- **Fix:** A call keeps one for each handle, with the most exact type that it has come by. Only types that disagree get
  two.
- **Cost:** A small allocation for each promise.
- **Test:** `a_stored_promise_or_resolver_is_itself` in crates/typescript/tests/typescript/objects.rs. It failed without
  the fix.
