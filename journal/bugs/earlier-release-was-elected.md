# In a rolling upgrade an election chose a copy that could not run the store
- **Found by:** reading the fix in lead-handed-to-an-earlier-release.md, and then a seeded test.
- **How it showed:** The leader crashed, the 0.4.0 copy won and exited, and the kernel stopped.
- **Cause:** Votes did not look at a copy's release.
- **Fix:** A copy notes in its ballot that this release has led, and then votes for no earlier one. Such a rival may withhold its
  pre-vote for ever, so its asking counts as one. If it has the longest log, no copy can both win and run: it stays up, and can be
  upgraded. Two 0.4.0 copies can still elect each other, which no other copy can prevent. Copies that must catch up with it do elect it
  (`copies_that_must_catch_up_with_one_of_an_earlier_release_do_elect_it`). That is no cure: 0.4.0 often exits before it has passed on its
  entries, and then none leads until it is upgraded (see earlier-release-had-the-longest-log.md).
- **Test:** `a_copy_of_an_earlier_release_is_not_elected_once_this_one_has_led` in crates/copies/tests/copies/operating.rs.
- **Cost:** One byte after the ballot, which 0.4.0 ignores, and one more saving of it in a copy's life.
- **Since 0.6:** the same holds for copies of 0.5 ([why](../breaking-sites.md)).
- **Since 0.8:** copies of 0.5 are not served, and the code and tests for them are gone.
