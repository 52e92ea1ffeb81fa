# No bank of 3ff6ef27 could be upgraded
- **Found by:** An independent test.
- **Showed as:** The upgrade was refused: "the new code cannot read what may be stored".
- **Cause:** `Trip` is stored by position, and two of its fields had changed. A return's line had also got another key on the shelf, so earlier returns would not have been found.
- **Fix:** `Trip` has its old fields first, and the new ones have defaults. Returns have their old key. An open `prune` is taken over, since only it reads the new kind of lapse.
- **Cost:** A return makes a hundred small look-ups on the shelf, in place of one.
- **Test:** `fixtures::hubs`, among the commands' tests.
