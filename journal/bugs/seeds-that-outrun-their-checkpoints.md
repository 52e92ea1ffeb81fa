# Rare seeds with copies and several cores took over 60 s to settle
- **Found by:** simulator seeds: about 1 in 1,000 with three copies and several cores.
- **How it showed:** `settling` failed while the kernels still made progress. Each had the slowest disk, and stored a few kilobytes a second.
- **Cause:** On one core, taking a call runs it, which parks a cold vat and holds the door. In rounds it only gave a ticket, so the door stored thousands of calls that it could have refused.
- **Fix:** There are no rounds while checkpoints set the kernel's speed.
- **Cost:** Vats run on one core for that time.
- **Test:** `seeds_with_the_slowest_disk_settle_in_time` in lab/sim/tests/seeds.rs. Any change gives a seed another story, so fresh seeds were run too.
  In one of 6,000, a call still waited 30 s and was shed. That had [another cause](restart-forgot-the-stalls.md).
  Each test named here failed without the fix.

## An audit that was late

This was W52. With [a draft of sketches](../alternatives/late-audit.patch) on `55fe30fd`, that test failed at seed 2000001459, with three copies:
`k0` had not answered an `Audit` with `recount` after 60 s. The same seed showed it again once it no longer shed its call. An audit takes no step during a stall, and one of a pair
also waits behind both streams, so it was late with the rest of [that backlog](restart-forgot-the-stalls.md).
