# Keys copied long values on a full disk, and begun calls then waited
- **Found by:** the independent test of the fixes to full disks (case core/604). No release has it.
- **How it showed:** twenty calls with keys each returned another stored value of 1 MB on a full disk, and five did not end.
- **Cause:** the fix in key-kept-a-revoked-result-alive.md gave the keys a copy of each body, and nothing judged that copy.
- **Fix:** a key reads the body from its promise, which it still does not hold. A promise that is collected, or emptied as part of a cycle, leaves its body to its keys.
  That frees as much as it stores, and the collector does only a step's worth at a time.
- **Test:** `keys_copy_no_long_value_until_its_promise_is_collected` and `a_key_keeps_a_long_value_whose_promise_was_on_a_garbage_cycle` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** while any key borrows a value, collecting an old promise reads one more row.
