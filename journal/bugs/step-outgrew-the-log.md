# One step made a record too large for the log, and the kernel aborted at every start
- **Found by:** the independent tests of the design and the core (cases design/01, core/02 and leads/19; row 1.4).
- **How it showed:** "a record is under 4 GiB", at every start, after a chain of 100,000 followers took 48 kB, one crank passed a settled
  2 MB promise 2,200 times, or 2,500 calls of a peer waited for followers of one promise. Three copies failed at 1 GiB.
- **Cause:** `crank_bytes` bounded what a crank named. Nothing bounded what its step set off, or what a batch of steps logged.
- **Fix:** the tables count what is written. A full step stores its other consequences, and later steps carry them out in order. A full
  batch takes no more steps. Values of passed promises that a step has no room for are sent later, once each. A crank is charged for the
  references in the map entries that it replaces. A store that aborted only held the task that began the step, so it now carries on.
  Charging a crank for the values of the settled promises that it passes was rejected: its verdict would then depend on when they settled.
  They count against the outbox once they are sent, as results do.
- **Test:** lab/sim/tests/scenarios/large_steps.rs. The simulator's seeds have steps of 2 to 15 kB.
- **Cost:** what a full step resolves may take a few more steps. Kernel rows have two more tables.
