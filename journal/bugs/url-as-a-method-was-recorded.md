# A URL that was typed for a method went into the record whole
- **Found by:** the independent test of membership (members/10).
- **How it showed:** Every auditor had the URL, for good.
- **Cause:** Secrets were cut only from arguments.
- **Fix:** They are cut from a method's name too, in the record and in the listings of outboxes and dead letters.
- **Cost:** None.
- **Test:** `a_url_that_is_typed_for_a_method_stays_out_of_the_record` in crates/cli/tests/commands/audit.rs, seen to fail without the fix.
