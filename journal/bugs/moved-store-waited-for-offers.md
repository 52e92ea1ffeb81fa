# A moved store whose members have no address took 82 s to serve

- **Found by:** the independent test of copies.
- **How it showed:** every member was up, and the store stayed unconfirmed.
- **Cause:** it must hear from all members within a limit that starts at 1 s and doubles, and then link to each. A member with no address
  came every 10 s, or up to 30 s apart if it held references, so that took many rounds.
- **Fix:** such a member offers a connection every 500 ms to a kernel that has probed it, until they link or 30 s pass with no probe.
  It makes its ordinary offers whatever is at stake.
- **Test:** `a_kernel_with_no_address_offers_a_copied_store_many_connections_in_one_round` in crates/cli/tests/node/addresses.rs.
- **Cost:** two TLS handshakes a second from each such member, at a store that is unconfirmed or fenced.
