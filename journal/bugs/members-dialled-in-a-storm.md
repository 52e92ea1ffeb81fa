# Members that restarted together dialled in a storm, and their musters heard almost no one
- **Found by:** `all-restart.toml`, in which 600 members on one machine crash at once.
- **How it showed:** 1.5 million connections, and no commit for 15 to 20 s. The logs had 354,000 dials that timed out, of 359,400 first dials. So an old disk among them would most likely not have been fenced before it answered.
- **Cause:** Each member dialled every other at once, and again whenever a dial was slow. A member's question did not count as its answer.
- **Fix:** [A few dials at a time, and one greeting for a pair](../starting-together.md).
- **Tests:** `members_that_start_together_greet_once_and_an_old_disk_among_them_is_fenced` in lab/sim/tests/scenarios/muster.rs, and the seeded model in crates/engine/src/muster/asking/tests.rs.
- **Cost:** A start among hundreds of paused members waits for their dials in turn, for up to two minutes.
