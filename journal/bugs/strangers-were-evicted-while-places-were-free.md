# Strangers evicted each other while places were free

- **Found by:** the independent tests of clients and leads (cases clients/14, leads/39; row 3.9).
- **How it showed:** 1,200 silent connections shut out every client that took 0.2 s to send its request. The standbys of 1,100 idle clients evicted each other without end.
- **Cause:** Every new connection is a stranger, and evicted the oldest of 1,024, whoever's that was.
- **Fix:** No one is evicted while a place is free, and then the address that holds most gives one up. The newest strangers, up to a quarter of the places, are spared. Without that, strangers at many addresses evicted the newcomers of a proxy at once. Pacing evictions was tried and removed: 12,000 strangers then filled the backlog, and a client waited 1 to 3 s to be accepted.
- **Why H27 is no weaker:** The quarter is now what strangers keep, and they only borrow the rest. As in 0.4.0, a client is evicted only if every place is taken and strangers have less than a quarter; a newcomer is evicted only if it is not among the newest quarter; and accepting never waits. `connections` bounds their memory, and they have their own room for large requests. Four times as many could have filled `open_requests` with unread answers, which closes clients that pause, so theirs are closed past half of it.
- **Test:** `no_one_is_evicted_while_a_place_is_free`, `the_address_that_holds_most_gives_up_a_place`, `strangers_at_many_addresses_do_not_displace_newcomers_at_one` and `a_stranger_that_reads_no_answers_gives_way_before_the_limit` in crates/gateway/tests/gateway/places.rs.
- **Cost:** Strangers may hold all 4,096 places. With silent ones there, the kernel's peak memory was 78 MB, and 60 MB before.
