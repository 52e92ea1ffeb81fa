# A leader missed that a copy's `urls.revoked` had been replaced
- **Found by:** `a_machine_that_was_replaced_before_the_pin_takes_nothing_with_it`, which stalled in a third of parallel runs (E36).
- **How it showed:** A follower's machine was replaced so quickly that it never looked unsound. A URL that was pinned afterwards died in a restore, which looked for the old file.
- **Cause:** The leader asked for a file's ID again only if the members changed, or if it read a `kept_by` line. But it read the new file from the offset that it had reached in the old one, so it skipped that line, and any other that came early.
- **Fix:** What is known of another copy's file, its ID and the offset, holds for one *era*. Half of the stamp in each copy's notice names the file. Any notice that does not name the same one ends the era, and so does the first of each process. An idle copy sends no notice, so it dials no more than before.
- **Also:** The tests' waits for a line ran out in silence. They now fail.
- **Test:** `a_copys_new_list_is_met_and_read_from_its_start`, in crates/cli/tests/commands/revived_urls.rs, replaces the file under a running copy, and so fails every time without the fix. The first test then passed 30 runs, six at a time on a crowded machine.
- **Cost:** A copy's file is read whole after its restart, and after each notice of an earlier release.
