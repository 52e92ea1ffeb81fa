# One unproved greeting made a healthy kernel "not ready"
- **Found by:** the independent test of peers (case peers/15; row 2.9).
- **How it showed:** Every copy answered 503 on `/health/ready` while calls ran, also after the member was retired.
- **Cause:** The node set a flag on any claim of a later incarnation, and nothing cleared it.
- **Fix:** Readiness follows the kernel's own fence. The alarm names the member, says that there is no proof, and ends when
  the member is retired or connects.
- **Test:** `an_unproved_word_of_a_later_incarnation_raises_an_alarm_and_leaves_the_kernel_ready` in
  crates/cli/tests/node/strangers.rs.
- **Cost:** None.
