# A follower went on redirecting to `https:` after TLS was turned off

- **Found by:** the independent test of the fix in redirect-ignored-tls.md (case clients/201). No release has it.
- **How it showed:** the copy that was restarted first sent clients to `https:` at a plain port.
- **Cause:** a copy with no TLS said nothing, so the others kept what they had heard.
- **Fix:** every copy says where it takes clients.
- **Test:** `a_follower_redirects_to_where_the_leader_takes_clients_as_tls_is_turned_on_and_off` in crates/cli/tests/node/certificate.rs.
- **Cost:** None.
