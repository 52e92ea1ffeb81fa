# A backlog is late if its checkpoints share a slow disk with a refill
- **Found by:** the simulator, seed 15926 with three copies.
- **How it showed:** a client's call was unanswered 60 s after the heal. Given longer, every promise settled within 71 s, and the kernel was quiet after 80.
- **Cause:** nothing spun or starved. The faults left 1,163 admitted calls in the vats' queues, with `checkpoint_bytes` at 2,000 and a disk that does ten
  rounds of background work a second. The kernel was stalled for checkpoints throughout, and its gaps of 2 to 4 s were the merges that go before one.
  For the first 46 s the leader also sent its checkpoint to a copy, which left the store 3.7 rounds a second. Limits on what is
  admitted count entries and bytes, so they do not shrink with the disk's speed, and nothing that has been admitted is given up.
- **Fix:** none, and none was built. An exact half for each would give the store five rounds a second, which by estimate is still late. Putting checkpoints
  first would leave a busy kernel with two copies for as long as it is busy, which trades safety for time.
- **Test:** `known_issue_a_backlog_is_late_if_its_checkpoints_share_a_slow_disk_with_a_refill` in lab/sim/tests/scenarios/overload.rs.
  10,000 calls take 32 s by themselves, and 89 s beside a refill.
- **Cost:** none.
