# After a restore, a lost idempotency key looked like one that was never used
- **Found by:** clients' records under faults, in seven of ten `scheme` seeds.
- **How it showed:** A key from after the backup was `UnknownKey`, and its repeat got another answer.
- **Cause:** The key was lost with its store, and nothing told clients of that.
- **Fix:** The kernel stores when it was restored, and the time of the backup's last record (`history/restores.rs`). For as long as keys last, each answer about a key names those.
  That includes outcomes, since a repeat of a lost key runs as a first try.
- **Second fix:** That only told of the second run afterwards. Now a repeat carries the age of its first try, and one that is older than the restore is `KeyLost` if its key is unknown.
  - An age counted to the moment of sending goes stale in a queue, or in the socket of a paused kernel. On a stream it is counted to the stream's opening, which both ends saw, the kernel first. So it is exact, and the same for every repeat on that stream. HTTP has no such moment, and gets an allowance of 10 s.
  - A restore outlasts the libraries' 90 s, so most repeats are the user's own, perhaps from another process. Hence keys that say when they were made, and a memory of other keys that were left in doubt. Version 7 UUIDs with hyphens are not read so: users make those for orders, long before any try.
  - Version 0.7 refuses a line with an unknown field, so a stream says whether it takes ages. It ignores unknown headers.
  - Payments must run again, since their IDs find the true outcome. The typed methods send no age.
  - That alone broke the Rust example of 0.7's docs, which calls `settle` untyped and asks again under the same key: it got `KeyLost` for 24 hours, and never its outcome. So a vat also lists
    its `repeatable` methods. A backup with 0.7's modules lacks the list until its vats are upgraded again, and a kernel does not know it of another's object, so the typed methods still send no age.
- **Left:** A repeat with no age. A move cannot be told from a restore, so it is named too.
- **Test:** `a_key_that_a_restore_may_have_lost_says_so_for_as_long_as_it_would_have_lasted` in lab/sim/tests/scenarios/keys.rs. It was written with the fix, whose refusal it names, as was
  `after_a_restore_each_answer_about_a_key_names_it` in crates/gateway/tests/gateway/http.rs.
