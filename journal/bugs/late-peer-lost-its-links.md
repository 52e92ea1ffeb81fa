# A kernel that was late for a second lost its links, and could not get them back
- **Found by:** the measurement of [a failover with 1,000 peers](../dial-storms.md), on an overloaded machine.
- **How it showed:** hundreds of links went silent, and stayed down for over 35 s. A hub and 150 peers showed it on a twenty-fifth of one core: a pause of 1.2 s
  closed 86 links, one of which came back in the next 11 s, and the longest wait was 16 s.
- **Cause:** 800 ms of silence closed a sound connection. A handshake costs far more than the entry that was late, so the dials took what CPU there was, and
  were given up before they ended.
- **Fix:** if TCP shows that the peer's machine has every byte, the connection is kept for up to 4.8 s, beside the dials. The same run then lost no link, and
  its longest wait was 5.8 s. Doubling the patience after each silence was not built, since it would also slow the finding of repeated cuts.
- **On the way:** the first fix dated the outage a tick ahead, and a dial or a status in that tick ended the kernel. The witness's storm of crashes found it.
- **Left:** a peer that is later than that still loses its links, and handshakes on so starved a machine are no likelier to end.
- **Test:** `a_peer_that_is_only_late_keeps_its_link_though_no_dial_gets_through` in crates/engine/tests/engine/dialling.rs.
- **Cost:** a paused peer, or one that is cut off behind a relay, shows as connected for 4 s longer.
