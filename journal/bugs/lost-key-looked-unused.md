# After a restore, a lost idempotency key looked like one that was never used
- **Found by:** clients' records under faults, in seven of ten `scheme` seeds.
- **How it showed:** A key from after the backup was `UnknownKey`, and its repeat got another answer.
- **Cause:** The key was lost with its store, and nothing told clients of that.
- **Fix:** The kernel stores when it was restored, and the time of the backup's last record (`history/restores.rs`). For as long as keys last, each answer about a key names those.
  That includes outcomes, since a repeat of a lost key runs as a first try.
- **Left:** The key itself, which no machine has. A move cannot be told from a restore, so it is named too.
- **Test:** `a_key_that_a_restore_may_have_lost_says_so_for_as_long_as_it_would_have_lasted` in lab/sim/tests/scenarios/keys.rs. It was written with the fix, whose refusal it names, as was
  `after_a_restore_each_answer_about_a_key_names_it` in crates/gateway/tests/gateway/http.rs.
