# Copies never replaced a dead connection that passed a relay
- **Found by:** running three copies behind TCP relays, as under a service mesh, and stalling the open connections.
- **How it showed:** No copy served after 30 s, and none had dialled again, though new connections worked.
- **Cause:** A copy only writes on the connection that it dialled, and left finding it dead to `TCP_USER_TIMEOUT`. A relay acknowledges the bytes.
- **Fix:** Liveness is judged end to end. Each report says whether its sender has been hearing the receiver, and a copy redials when either end hears nothing.
  Answering on the same connection would have been plainer, but 0.5 takes any byte there for the end.
- **Test:** `copies_replace_connections_that_have_died_behind_a_relay` in lab/cli/tests/sites.rs.
