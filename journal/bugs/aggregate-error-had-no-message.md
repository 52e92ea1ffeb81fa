# A failed `Promise.any` had no message

- **Found by:** the independent test of TypeScript vats (suspicions/42).
- **How it showed:** A caller got `Threw` with empty text, or with "[object Object]".
- **Cause:** Only an `Error`'s own message was used.
- **Fix:** An `AggregateError` gives its errors' messages, and a plain object its `message` and `data`.
- **Cost:** None.
- **Test:** `an_error_keeps_its_message_whatever_was_thrown` in crates/typescript/tests/typescript/results.rs. It failed
  without the fix.
