# Accepted upgrades misled or stranded open calls

- **Found by:** the independent tests of vats (cases vats/02 and vats/11; row 2.5).
- **How it showed:** After a rename by alias, an open call saw no limit and overpaid. Two upgrades in a row removed a
  field that an open call required.
- **Cause:** The check looked only at fields that old code required, and only at the last code.
- **Fix:** A field must be written under a name that the old code knows for it. While calls are open, the vat also saves
  the oldest form of each place, and checks against that.
- **Test:** `a_field_keeps_the_name_that_an_open_call_knows` and `a_call_counts_however_many_upgrades_ago_it_began` in
  crates/testkit/tests/sdk/schemas.rs.
- **Cost:** A vat that always has calls open may need `DESPITE_OPEN_CALLS` once for a code whose own calls have ended.
