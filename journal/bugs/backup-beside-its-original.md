# A backup that was started beside its idle original fenced both
- **Found by:** the independent test of the operator's tools (case leads/513).
- **How it showed:** The original was idle and the backup up to date. Within milliseconds both were fenced. Nothing was lost.
- **Cause:** The backup binds its members one by one, and a binding cannot be taken back. If the original gives any member a newer mark meanwhile, each store is
  fenced by some member. Binding itself brought that on. It closed the original's link, and the original dialled again. And the backup hung up at a member's first
  batch, before its own mark had been saved there. The member then owed an entry, and dialled the roster's address, where the original answered.
- **Fix:** The backup hangs up only behind its first batch. A member saves a link's first mark as it arrives. Until then, for up to 1 s, it keeps the link of a
  process that has probed it from any other process. The last of these had been tried alone, and changed nothing.
- **Test:** `a_backup_that_is_started_beside_its_idle_original_takes_its_place` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** A copied store that dies in that moment delays its next start's link by up to 1 s.
- **Since:** That left an original with work for a member, and a backup with slow syncs. [Reservations](../which-store-serves.md) replaced the second, and the test is in twins.rs.
