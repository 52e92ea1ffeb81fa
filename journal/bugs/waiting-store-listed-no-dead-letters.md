# After a retirement at a store that waits or is fenced, `dead-letter list` said "None."
- **Found by:** the independent test of operators' tools (case operator/345).
- **How it showed:** The letters appeared only once the kernel served again.
- **Cause:** The commands did not wait for clearing that such a kernel cannot do, and said nothing of it.
- **Fix:** They print what there is, say that it is not complete, and exit with 3.
- **Test:** `a_store_that_waits_to_be_confirmed_says_that_its_lists_lack_what_a_retirement_broke` in crates/cli/tests/commands/stuck.rs.
- **Cost:** None.
