# A call waited behind clients' calls at each of its steps, and took over 60 s
- **Found by:** the independent check of the record (case record/09).
- **How it showed:** clients kept 5 s of work queued at a slow vat. A method that awaited 24 short calls to it took 135 s.
- **Cause:** the door does not wait for a slow vat, so clients' new calls join its queue, and that was strictly first in, first out.
- **Fix:** other tasks overtake clients' queued calls, in their own order, for up to a quarter of the vat's time. So a burst of 20 s still runs
  before any of it is shed. A client's call to an open promise ends the overtaking of what was queued before it. Holding clients at the door
  instead would have refused bursts, and held up other vats' lines.
  For peers' calls, see begun-call-waited-behind-a-peer.md.
- **Test:** lab/sim/tests/scenarios/overtaking.rs.
- **Cost:** clients' calls at a slow vat may wait a third longer. Rows of format 4 have a new kind of task, which counts as queued until it is reached.
