# A burst logged so much that no checkpoint fitted, and the kernel stalled for good
- **Found by:** the independent test of the fixes to the core (cases core/101 and core/102; row 3.1).
- **How it showed:** a value of 1 MB went to 600 calls of a peer, from a disk of 100 MB. The kernel stayed stalled with an empty outbox.
  With the peer away, the copies filled any disk to the last byte, and after a restart no handshake could be saved.
- **Cause:** the reserve follows what has been logged, one round of maintenance later, and five epochs could be logged meanwhile, whatever the
  disk's size. And the reserve counts 192 bytes for a promise, however long its value.
- **Fix:** the store says how much more it could log and checkpoint. An epoch is at most a sixteenth of that, and steps, batches and the stall
  follow the epoch. In the last 8 MiB of that room, long messages may add 1 MiB to the outboxes, and the kernel then stalls until they drain.
  A boot with put-off work gets no new allowance.
- **Test:** lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** with under 512 MiB free, checkpoints come more often. A kernel that waits for long messages to drain runs nothing meanwhile.
