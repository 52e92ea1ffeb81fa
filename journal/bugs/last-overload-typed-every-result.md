# An interface's last overload typed every result

- **Found by:** the independent test of TypeScript vats (suspicions/26).
- **How it showed:** A count arrived as a `bigint`.
- **Cause:** Each signature replaced the one before.
- **Fix:** The signatures that the arguments fit decide.
- **Cost:** None.
- **Test:** `an_overload_types_its_own_result` in crates/typescript/tests/typescript/objects.rs. It was written after
  the fix, and not seen to fail.
