# A restored hub read every cut in one crank, for ever
- **Found by:** case banks/06.
- **Cause:** To sort one commit it read each whole cut since the backup. After the trap it asked for the same page.
- **Fix:** It finds the first possible window by bisection, and looks a commit up in runs of 32 digests, into which a cut is split when first needed. It stops when its crank is spent. A bank or a hub now keeps the rest of a page for the next crank, and after a trap asks for and takes 16 rows, then one.
- **Tests:** `hub_sizes.rs`.
- **Cost:** A cut is stored twice until its window is counted. Following asks what its crank has spent once in eight rows.
