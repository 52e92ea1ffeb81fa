# A kernel went on as if nothing was lost beside two stores that had been put back
- **Found by:** reading the fix in copied-stores-vouched-for-each-other.md, and then seeded tests.
- **How it showed:** What the two had confirmed was gone, and the kernel did not start as on a backup. Either the third copy
  had been paused and still took itself for the leader, or one store was empty and had not yet heard from the third.
- **Cause:** Only a tenure's beginning looks at the marks, and any running leader cleared them. An empty store counted only once
  it had been marked.
- **Fix:** A marked voter that rejoins beside another marked or empty one takes a new term, and only a leader of that term or a
  later one clears its mark. An empty voter counts beside a marked one.
- **Test:** `a_leader_that_was_paused_does_not_go_on_beside_two_stores_that_were_put_back` and
  `a_copy_whose_files_were_put_back_doubts_the_history_as_soon_as_it_hears_of_an_empty_one` in crates/copies/tests/copies/histories.rs.
- **Cost:** One election, when two stores are put back at once.
