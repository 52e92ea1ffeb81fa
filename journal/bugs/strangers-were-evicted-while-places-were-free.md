# Strangers evicted each other while places were free

- **Found by:** the independent tests of clients and leads (cases clients/14, leads/39; row 3.9).
- **How it showed:** 1,200 silent connections shut out every client that took 0.2 s to send its request. The standbys of 1,100 idle clients evicted each other without end.
- **Cause:** Every new connection is a stranger, and evicted the oldest of 1,024, whoever's that was.
- **Fix:** No one is evicted while a place is free, and then the address that holds most gives one up. A silent client at the flood's own address cannot be told from it, so evictions are paced, which gives each newcomer about half a second. A least time for each was not used, since with few places it would keep prompt clients in the backlog.
- **Test:** `no_one_is_evicted_while_a_place_is_free` and `the_address_that_holds_most_gives_up_a_place` in crates/gateway/tests/gateway/places.rs.
- **Cost:** Strangers may hold all 4,096 places. A full port accepts at most 8,000 connections a second.
