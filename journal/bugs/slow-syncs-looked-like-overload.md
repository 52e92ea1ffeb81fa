# A link that kept up had up to half of its settlements refused
- **Found by:** the independent check of the record (case record/06; row 4.1).
- **How it showed:** with syncs of 200 ms, 37 to 50% got `OutboxFull`, at half of what the link could carry.
- **Cause:** the entries in flight alone held 0.5 s of work, which counted as a standing delay. The round trip was timed only once shedding had begun.
- **Fix:** entries that join a short outbox are timed, and nothing is refused for a delay until the oldest has waited three times as long as the last
  of those. Going by the quickest ever was tried, and failed the case, whose disks become slow later.
  That left up to 12% refused, as did one pause of the peer for 1.2 s (case record/97). A window widens only while a queue stands, so a slow link now gets six more round trips. The case then had no `OutboxFull` in four runs.
  Counting no delay as standing until it had passed those three round trips was tried, refused no fewer, and was undone.
- **Test:** `a_peer_that_keeps_up_refuses_nothing_though_its_round_trip_has_grown_long` in lab/sim/tests/scenarios/bystanders.rs, and `slow_syncs_get_no_call_refused_while_the_window_widens` in overload.rs. Without the six round trips, the second test's heavier load has 2,580 of 30,030 calls refused.
- **Cost:** an overloaded link may queue for three round trips, or up to nine long ones, before it refuses.
