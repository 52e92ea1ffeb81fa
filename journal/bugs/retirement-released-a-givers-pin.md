# A reference died when the kernel that had handed it on parted with its home

- **Found by:** reading the fix in retired-kernel-is-not-told.md, and then a scenario.
- **How it showed:** a kernel got a reference from a third, and handed it on before the home had answered its claim. It then retired the home, or was told that
  the home had retired it. The object was collected, and the last taker got `NoSuchObject`.
- **Cause:** the end of a pair ended its claims, which released the givers' pins. That is right if the home's objects are lost, but they outlive a retirement.
- **Fix:** a retirement keeps the claims as it keeps the pins, until every member has answered. The question follows the handoff in its stream, so the taker's
  claim has been answered by then. A reference that has already broken keeps nothing alive, though it can still be passed on.
- **Test:** `a_reference_outlives_a_retirement_between_its_home_and_a_kernel_that_had_handed_it_on_unclaimed` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** those objects are collected later: at a kernel that was told, only once its operator has retired the home too.
