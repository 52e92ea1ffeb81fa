# After two revocations, a repeat by a vat's name ran again
- **Found by:** review of the fix in named-call-ran-twice.md, and the independent test of the command line (case vats/782).
- **How it showed:** A call stayed open at a vat's first URL. Once the revocation of its second was forgotten, the repeat ran.
- **Cause:** The kernel kept only the latest revoked URL.
- **Fix:** It keeps each one until its revocation is forgotten.
- **Test:** `a_repeat_by_a_vats_name_does_not_run_again_while_it_is_open_at_any_earlier_url` in crates/cli/tests/commands/stuck.rs.
- **Cost:** Up to 240 rows for a vat. With more revocations than that remembered at once, the last row is overwritten.
