# `onTakeOver` got a call's `bigint`s as `number`s

- **Found by:** the independent test of TypeScript vats (typescript/19).
- **How it showed:** Handing them to `tail` trapped a waiting payment.
- **Cause:** A message's arguments were read with no type.
- **Fix:** They are read by the method's parameters, if the new code has that method and they fit it whole. Otherwise
  the hook must `check` them, as the page now says.
- **Cost:** None.
- **Test:** `a_hook_gets_a_messages_arguments_as_its_method_would` in crates/typescript/tests/typescript/upgrades.rs. It
  failed without the fix.
