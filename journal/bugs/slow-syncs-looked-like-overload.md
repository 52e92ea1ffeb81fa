# A link that kept up had up to half of its settlements refused
- **Found by:** the independent check of the record (case record/06; row 4.1).
- **How it showed:** with syncs of 200 ms, 37 to 50% got `OutboxFull`, at half of what the link could carry.
- **Cause:** the entries in flight alone held 0.5 s of work, which counted as a standing delay. The round trip was timed only once shedding had begun.
- **Fix:** entries are always timed, and nothing is refused for a delay until the oldest has waited three times as long as the quickest did.
- **Test:** `a_peer_that_keeps_up_refuses_nothing_however_long_its_round_trip` in lab/sim/tests/scenarios/bystanders.rs.
- **Cost:** an overloaded link may queue for three round trips before it refuses.
