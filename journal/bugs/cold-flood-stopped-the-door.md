# A flood of cold reads at one vat made a warm vat's callers wait behind it
- **Found by:** the independent test of leads (case leads/38; row 4.1).
- **How it showed:** with reads of 50 ms, a warm vat's calls took up to 0.85 s.
- **Cause:** if the request at the head of the door was for a vat with 256 tasks behind a cold row, no line was served.
- **Fix:** while another line waits, that request moves to its vat's queue.
- **Test:** `a_flood_of_clients_behind_a_cold_entry_holds_up_no_other_vats_clients` in lab/sim/tests/scenarios/cold.rs.
- **Cost:** a cold vat's queue may then grow to half of its limit. A peer's stream still waits behind a cold vat, as in case record/08:
  taking its calls in would hide the overload from the sender, which is the one that can refuse them.
