# Calls that an earlier version had admitted were not counted as open

- **Found by:** the review of the clients' fixes (cases clients/42, clients/45; rows 2.7, 3.10).
- **How it showed:** A day after its revocation, a URL gave the outcome of such a call. A stream that waited for 64 of them at a lapsed URL was not read.
- **Cause:** The count of open calls for each URL began with row format 4.
- **Fix:** The first boot on an older store starts a job that counts them, so booting takes no longer. Until it is done, any URL is taken to have one.
- **Test:** `a_revocation_lasts_while_a_stored_call_is_open` in crates/cli/tests/commands/fixtures.rs.
- **Cost:** One pass over the promises. Meanwhile `DELETE` of an unknown URL gets 429, and any connection that names a URL counts as a client.
