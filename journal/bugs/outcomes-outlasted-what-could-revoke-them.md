# A URL's outcomes outlasted the means to revoke them

- **Found by:** the review of the clients' fixes and the independent test of clients (cases clients/44, clients/127; rows 2.7, 4.4).
- **How it showed:** A URL whose lease had ended gave outcomes with live references, and `DELETE` gave 404. After the limits were lowered, a revoked URL served its outcomes again.
- **Cause:** Nothing recorded how long a URL's outcomes are kept.
- **Fix:** A row does. While it or an open call lasts, the URL can be revoked, and a revocation is remembered. Writing that row at every call slowed a kernel that is held up by checkpoints, so it has a second of slack. An outcome that an earlier version kept is stored under a hash and names no URL, so for its last day it is not covered.
- **Test:** `a_url_can_be_revoked_past_its_lease_while_its_keys_give_anything` and `a_revocation_outlasts_outcomes_that_were_kept_under_longer_limits` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** A row for each URL that is used with a key, in row format 4.
