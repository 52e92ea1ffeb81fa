# A replaced kernel that held no references was never fenced
- **Found by:** the independent test of the core (core/06).
- **How it showed:** A backup was confirmed by every member, and its original went on confirming writes.
- **Cause:** Only a hello fences, and a kernel with nothing at stake exchanged none after its start.
- **Fix:** A kernel probes one member every 5 s, and any whose link has just ended. TCP keepalives end a link that the peer has given up during a cut.
  A probe no longer beats a real dial that crosses it. Having the receiver of an offer probe was rejected: a kernel with no address answers each probe with 60 offers.
- **Cost:** One more TLS handshake every 5 s at a kernel that has members with no link. An original that can reach its members serves for about 5 s more
  for each that it tries in vain; only a lease could stop one that reaches none.
- **Test:** `a_running_original_is_fenced_by_a_member_that_it_has_no_business_with` in crates/cli/tests/node/replaced.rs, seen to fail without the fix.
