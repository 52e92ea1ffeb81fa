# A one-way sender heard nothing when the peer that took its message was lost, and heard whatever a liar said
- **Found by:** review of row 1.3 (case core/90), and the independent test of leads (case leads/28).
- **How it showed:** A message that waited at a peer vanished with that peer's disk or retirement, and `send_failed` never ran. A
  faulty member reported one send as failed 1,000 times, under another method.
- **Cause:** The sender kept nothing of a one-way message once it was acknowledged. The receiver carried a reusable receipt.
- **Fix:** A one-way send to a peer goes as a call, whose result only the sending kernel sees, as one to a promise already did.
  It is answered once or rejected with its peer. No receipt is given out any more; those that 0.4 gave still count.
- **Test:** `a_one_way_call_that_its_peer_has_taken_and_not_finished_is_in_doubt_once_that_peer_is_lost` in
  lab/sim/tests/scenarios/one_way.rs.
- **Cost:** A one-way send to a peer costs what a call does: a promise until it ends, and an answer. Listings show it as a call.
