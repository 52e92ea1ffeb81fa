# Followers redirected to plain HTTP after TLS was turned on
- **Found by:** the independent test of clients (case clients/120).
- **How it showed:** `curl -L` sent its token unencrypted, and the call failed.
- **Cause:** A follower used only its own list of the copies, which `copies set` had written before.
- **Fix:** A copy with TLS tells the others its `client_url`, which replaces an `http:` address in their lists. An `https:` one is
  left, since it may be the operator's own route.
- **Test:** `a_follower_redirects_to_where_the_leader_takes_clients_as_tls_is_turned_on_and_off` in crates/cli/tests/node/certificate.rs.
- **Cost:** An optional field in the copies' notices, which 0.4.0 passes over.
