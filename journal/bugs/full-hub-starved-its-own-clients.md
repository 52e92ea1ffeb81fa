# A full hub served its own clients only once the load had stopped
- **Found by:** the project's `bench hub` and `hub.toml`, and the independent stress test.
- **How it showed:** Some calls waited for as long as the load lasted, while the median was 50 ms.
- **Cause:** Two. The streams with its settlements' answers had the share of a flood or of a costly peer. And all clients were one source among hundreds, whose time went to refusing them.
- **Fix:** A live stream that keeps answers waiting for a second has a lane of its own. So have clients while they queue, unless they are a crowd.
- **Cost:** Members of a full hub get that much less of its thread.
- **Test:** `a_hubs_own_calls_end_while_its_members_keep_it_full` and `a_hubs_own_clients_are_served_while_its_members_keep_it_full` in lab/sim/tests/scenarios/overload.rs.
  Each test named here failed without the fix.
