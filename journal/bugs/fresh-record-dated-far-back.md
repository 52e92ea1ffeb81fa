# A hand-over made payments that were seconds old look late
- **Found by:** an independent check of clients' records against the promises.
- **How it showed:** A preferred copy came back from a cut of two minutes and was handed the lead. The items in flight were refunded as `timed_out`, with most of their 60 s left.
- **Cause:** A follower could not tell when a message had been sent, so it held each silence against all later messages, and forgot it only four times as fast as time passed. It dated a record of milliseconds ago 90 s back. It also gave only an upper bound, so the steady clock stood still through every failover, and all of that time was in doubt. A copy that had restarted since the last record had no bound at all.
- **Fix:** A report already echoed the receiver's clock, which bounds when it was sent. It now also gives the age of its sender's last record, and a leader reports just before it hands over. The new kernel is told the least and the most age. It counts the least, and keeps the rest as a doubt.
- **Tried first:** Matching the record by index and term alone. The copies' world, which now checks every age that it is told, showed a resumed leader's rival record lending its age to another. The report carries the log's digest for that.
- **Wrong at first:** A doubt of up to 250 ms counted as none, so that a hand-over gave no error. A settlement could then commit that long after its timeout, at each failover. Every doubt is now kept. Counting a hand-over's doubt as time would end spans early, and dropping it would commit late. The escrow does neither: a try that may be late, and has under a second left, is not decided until it times out. The list of eight doubts used to fold its oldest into the next, so eight hand-overs would have spread a reboot's boundless doubt over later payments; it now folds the shortest.
- **Cost:** About 20 bytes in a report. A span can end late by the trip of one message between copies; no design can know a downtime more closely than a round trip. A leader of 0.7 gives no age, so its heir has the old doubt, or no bound if no record has come since that heir started.
- **Tests:** crates/copies/tests/copies/dating.rs, whose first test was seen to fail without the fix, and `a_downtime_counts_for_its_least_and_all_the_rest_is_in_doubt` in crates/kernel/src/clock.rs.
