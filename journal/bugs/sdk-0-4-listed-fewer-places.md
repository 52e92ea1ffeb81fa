# The first upgrade from SDK 0.4 misjudged the places that it never listed
- **Found by:** the independent test of the last fixes (cases vats/602 and 603).
- **How it showed:** An unchanged untagged enum was refused if a variant had a field with `deserialize_with` or `skip_deserializing`. And a changed type under
  `deserialize_with` was not among the places that the author was asked to check.
- **Cause:** The schema had gained those places, and took their absence from 0.4's for a change, or for nothing.
- **Fix:** They count as no change against 0.4's schema, and each type under a function is listed for the author's word. The refusal and the manual say that a change there then passes, and may lose data.
- **Test:** `what_sdk_4_did_not_list_is_no_change_but_needs_its_authors_word` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** None. That first upgrade still rests on the author's word, since 0.4 saved nothing to compare.
