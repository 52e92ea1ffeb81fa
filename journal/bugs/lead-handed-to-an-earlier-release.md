# During an upgrade the lead was handed to a copy that could not run the store
- **Found by:** the independent test of recovery (case recovery/30; row 3.8).
- **How it showed:** That copy exited, and the kernel stopped.
- **Cause:** The choice did not look at a copy's release.
- **Fix:** A copy whose reports end where an earlier release ended them is passed over. For elections, see
  earlier-release-was-elected.md.
- **Test:** `the_lead_is_not_handed_to_a_copy_of_an_earlier_release` in crates/copies/tests/copies/operating.rs.
- **Cost:** None.
- **Since 0.8:** copies of 0.5 are not served, and the code and tests for them are gone.
