# A moved store waited for ever for a member that had retired its kernel

- **Found by:** review of the fix in retired-kernel-is-not-told.md, and then a scenario.
- **How it showed:** the member answered each probe with its goodbye, so only a new incarnation got past it.
- **Cause:** only a greeting confirmed a store.
- **Fix:** that goodbye counts too, if the store had already heard it from the same incarnation. Every later history refuses that incarnation, so it has
  seen none. The member is not simply left out, since a later incarnation of it may have met the original.
- **Test:** `a_member_that_has_retired_a_kernel_confirms_only_a_store_that_had_heard_so_from_that_incarnation` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** none.
