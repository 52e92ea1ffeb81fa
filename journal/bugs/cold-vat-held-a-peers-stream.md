# Calls to one vat's cold rows hold up a peer's calls to every other vat
- **Found by:** the independent check of the record (case record/08).
- **How it showed:** behind 20,000 reads of cold rows, a call to another vat waits 6 to 10 s.
- **Cause:** a peer's stream is first in, first out, and waits once 256 of its calls are queued behind a cold row.
- **Fix:** none yet. A longer queue for every peer would take the place of its outbox, whose standing delay is what refuses overload before
  settlements time out. So a peer that floods one vat, and has lately called another, was allowed to queue 15 s of work, by the vat's measured pace.
  That cut the wait from 6 s to 2 s with default epochs, and to 4 to 6 s in the case. But there the queued calls were checkpointed and became cold rows
  themselves, so the flood took 27 s in place of 15. It was undone. A stream for each vat would cure it, and needs a new protocol.
- **Test:** the case, which still fails.
- **Cost:** None.
