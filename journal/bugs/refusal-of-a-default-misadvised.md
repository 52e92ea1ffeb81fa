# The refusal of a struct's default advised a change that was refused too
- **Found by:** the independent test of the last fixes.
- **How it showed:** A struct's default used `now()`. An upgrade was told to give a field a default of its own, and then that this was another default.
- **Cause:** The [old code had saved no value](default-beside-a-clock-changed.md), so no new default could match it, nor could an old `version` of that struct.
- **Fix:** The refusal says so, and adds that the place must be in `Vat::UNCHECKED` for that one upgrade.
- **Test:** `what_the_refusal_of_such_a_default_advises_is_accepted` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** None.
