# A key that one kernel had withdrawn signed its way back in
- **Found by:** the independent test of suspicions (suspicions/12).
- **How it showed:** Its holder ran `key rotate`, and paid that kernel with the new key.
- **Cause:** The local withdrawal left out the key, but not what descended from it.
- **Fix:** A key counts only if it descends from the admission, or from one that the operator gave, by keys that are not withdrawn here. A withdrawal notes the keys that the member has at that moment.
- **Cost:** If the member itself rotates with that key, it waits at this kernel for `member set --add-key` or a new admission, with an alarm. That includes a key that was withdrawn under 0.6.
- **Test:** `a_key_that_is_withdrawn_at_one_kernel_adds_no_other_there` in crates/cli/tests/commands/thefts.rs. It was seen to fail on 0.6.0.
