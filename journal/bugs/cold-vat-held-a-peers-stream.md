# Calls to one vat's cold rows held up a peer's calls to every other vat
- **Found by:** the independent check of the record (case record/08).
- **How it showed:** behind 20,000 cold reads, a call to another vat waited 7 to 10 s.
- **Cause:** a peer's stream stopped once 256 tasks waited behind a cold row.
- **Fix:** the queue may grow to half its limit, if the peer's backlog is no longer than that. The case still has one wait of
  about 2.6 s as the flood arrives. Its epochs are 1 MiB, so storing 20,000 calls outruns checkpoints whose reads take 10 ms, and the kernel stalls and logs that.
  With the default epochs the longest wait was 0.07 s in 3 of 3 runs on a busy machine. The calls ahead in the stream must be run or stored, and running them takes longer.
- **Test:** `a_flood_from_a_peer_behind_a_cold_entry_holds_up_none_of_its_calls_to_another_vat` in lab/sim/tests/scenarios/cold.rs.
- **Cost:** such calls are stored in the vat's queue before they run.
