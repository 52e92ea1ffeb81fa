# A copy that was restarted to enlarge its full disk never rejoined
- **Found by:** the independent test of copies (copies/08).
- **How it showed:** Beside a dead machine it waited for that one, and its stop had logged no warning.
- **Cause:** Only sound copies were offered a pledge, or believed.
- **Fix:** Reports say whether a copy has joined, apart from its trouble. Only a disk that fails, hangs or is damaged puts its word in doubt. A stop with no keeper warns.
- **Cost:** One byte in each report.
- **Test:** `a_clean_stop_is_noted_by_a_copy_whose_trouble_does_not_touch_its_log` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
