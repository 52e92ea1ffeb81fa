# Six million waiting calls took over 60 s on slower machines
- **Found by:** the measuring of what the fixes cost (case scale/303), and the independent runs of the target sizes.
- **How it showed:** `bench backlog` settled after 65 to 87 s with `--load payments`, and after 72 s with `echo`.
- **Cause:** The limit was the same on every machine. Both threads are full, and their profiles are flat. Sparing plain records their reading back left 64 s.
- **Fix:** A kernel times each backlog of 24,000 entries or more, through its answers and theirs, and stores how many fit in 30 to 50 s. With 50 s for a short drain too, 4 million payments took 70 s. `peer list --json` shows it. Clients' calls straight to a peer are held to it too.
  A plain crank may now take 30,000 fuel: those payments had passed 20,000, so that only 2 million fitted.
- **Cost:** A pair that settles under 122,000 entries a second in a long drain, or 190,000 in a short one, admits fewer than 6.1 million, in proportion. One that settles 80,000 to 95,000 took 3.1 million payments in 38 s, and 3.6 to 4.2 million echoes in 39 to 48 s. Two slow drains in a row lower the limit until a faster one; [one wears off](one-slow-drain-lowered-a-limit-for-good.md).
- **Still open:** A pair's first backlog. Light traffic shows only a least speed, and its steps cost more than a backlog's. A lower limit for such a pair would refuse the promised six million on machines that can settle them.
- **Test:** `slow_machines_admit_what_they_have_shown_that_they_can_settle_and_all_again_once_they_are_fast` in lab/sim/tests/scenarios/backlogs.rs.
  Each test named here failed without the fix.
