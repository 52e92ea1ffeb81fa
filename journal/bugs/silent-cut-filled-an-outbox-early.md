# Just after a silent cut, sends were refused at 70,000 entries
- **Found by:** an independent test of the core.
- **How it showed:** `OutboxFull`, with room for six million. A second later the same sends were taken.
- **Cause:** An outbox may grow by only 65,536 entries towards a connected peer that takes nothing. A link that is cut in silence looks the same until it is closed.
- **Fix:** That limit applies only once an entry has waited 1.5 s.
- **Cost:** A peer that is stuck is sent 1.5 s of calls before any is refused. With `silence_ms` raised past 1.4 s, the refusals come back until the link closes.
- **Test:** `a_silent_cut_does_not_refuse_what_an_outbox_has_room_for` in lab/sim/tests/scenarios/backpressure.rs, seen to fail at 70,000 without the fix.
