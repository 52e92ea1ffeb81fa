# Why debit caps are only a patch

Caps on a member's net debit, vats' counters and gauges, two alerts and a table of members are built, in [a patch](alternatives/caps.patch) on daa5d9dd. It has their manual and their own page of this journal.
After applying it, rebuild the modules and the TypeScript engine.

In five runs on real processes, with failovers, restores and moves, no member passed its cap. But it is not whole:

- One escrow, the *keeper*, shares out each cap, and cannot be replaced. A capped member that leaves the keeper's dead hub cannot pay until that is restored, and the default set-up puts banks there.
- A settlement that debits two capped members of different hubs is `busy` at every hub.
- A settled window can leave a member above its cap, if it has already spent a credit that the window pays out.
- With a cap, each payment takes 15% more of the escrow's fuel.
- In one run with three copies, 10 of 8,850 payments had no outcome after 17 s of repeats. That was not explained.
