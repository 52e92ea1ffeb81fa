# A power cut could lose the compiled modules, and every kernel of a machine then waited for one compiler
- **Found by:** reading the logs of a power cut of 20 machines, soon after their set-up.
- **How it showed:** Settlements waited up to 80 s, long after the links were up. Those that waited longest all began at kernels that led on one machine, and went on at one moment.
- **Cause:** The cache is all that those kernels share, and it was never synced. That this was the wait is an inference: no one looked at the machine's processes at the time.
- **Fix:** The file and its folder are synced when a module has been compiled.
- **Left:** A kernel that waits for another's compiler reads and hashes the file every 25 ms.
- **Test:** None. It needs a power cut of real files. In [the next such cut](../time-at-full-size.md#power-cuts) no machine stayed behind for so long.
- **Cost:** Two syncs for each module that is compiled.
