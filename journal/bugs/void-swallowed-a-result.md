# `void | Refusal` always arrived as `undefined`

- **Found by:** the independent test of TypeScript vats (typescript/06).
- **How it showed:** A shop took a bank's refusal for a payment.
- **Cause:** `void` fitted any value, and dropped nothing, so a union preferred it.
- **Fix:** It does so only as the whole of a type. Elsewhere it is `undefined`.
- **Cost:** None.
- **Test:** `void_takes_any_result_only_if_it_is_the_whole_type` in crates/typescript/tests/typescript/results.rs. It
  failed without the fix.
