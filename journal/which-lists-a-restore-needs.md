# Which lists a restore needs

**Problem.** A restore needed the `urls.revoked` of every process that a copy had ever run, and any that was missing voided every deed. So one replaced machine, however long ago, killed the pinned URLs
(cases operator/03 and 11). Yet a copy that went away within 5 s of another's start knew of too few lists, and could revive a revoked URL in silence (U17).

**Chosen.** Two facts are listed by each boot, once a read has shown that it still leads.

- `After` names the boots that had ended. A deed names its boot, and stands if every boot that a restore lacks had ended before that.
- `Beside` names the list of each copy. Its first version, with the others unknown, is durable before the boot's record. Every boot that confirmed anything is in the history of the next, so only the last known boot
  can have an unknown successor. Only that one needs its copies' lists, and an unknown one counts as lost.

| Option | Why not |
|---|---|
| Excuse more kinds of boot, as was done for 0.7 | Each kind had needed a guard of its own, and a replaced follower has no boot. |
| Strike out a process once its machine has gone | After a restore that lacked its list, that would let a second restore of the same backup pass as whole. |
| Confirm nothing until a majority has the boot's line | It closes U17, but adds a connection and a sync to each failover, and a copy of 0.7 never answers. |
| Compare clocks | No machine's clock is trusted elsewhere, and a mistake revives what was revoked. |

**What the seeded test found,** in the first draft (crates/node/src/revocations/seeded.rs):

1. A boot that only another copy's list named was not known to have ended. The leader now lists those too, after it has read the others.
2. A boot of 3ff6ef27 whose own list was lost made a second restore lack more than the first.
3. A doubt whose restore had lost its own line was never excused, though that restore had ended before the pin.

**What is left.** A boot that no list names any more cannot be shown to be earlier, so a restore of its backup voids later deeds. So does a restore after a leader that never met one of its copies, if no boot before it had.
A deed of 3ff6ef27 names no boot until an upgraded kernel has listed it again.
