# A note in shared memory vouched for an old disk
- **Found by:** the independent test of copies (case copies/240), in a fix for crash-beside-a-dead-machine.md. No release had it.
- **How it showed:** `/dev/shm` was a folder on a disk that was rolled back. That copy and a lagging one went on without the third,
  and a confirmed write was lost.
- **Cause:** A copy kept its term and the end of its log in `/dev/shm`, and after a crash took that as proof that its disk was current.
- **Fix:** The note is removed. Requiring tmpfs and a lock would not do. A snapshot of a machine with its memory, or of a container with
  its tmpfs, brings back note and disk together, with the same boot ID and no lock held. If it was taken after a crash, each
  other copy in turn bears the note out: one lets the copy confirm writes, and the other lets it forget them.
- **Test:** `a_machine_that_goes_back_to_a_snapshot_taken_after_a_crash_vouches_for_nothing` in crates/copies/tests/copies/rejoining.rs.
- **Cost:** With one machine dead, a crash of a second copy waits for it or for `copies force-join`, as in 0.4.0 (case record/12).
