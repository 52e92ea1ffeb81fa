# On a full disk, a peer's calls that enlarged rows used up the reserve
- **Found by:** the independent check of clients' records (case record/02; row 3.1).
- **How it showed:** the sixteenth write of 500 kB failed the log at every boot, with a commit behind it in the stream.
- **Cause:** a crank counted as adding only if it made a new key or object.
- **Fix:** its bytes are compared with those that it replaces. It may add 64, or 16 KiB if it also takes something out.
- **Test:** `a_peers_call_may_replace_a_row_on_a_full_disk_but_not_enlarge_it` in
  crates/engine/tests/engine/full_disk.rs.
- **Cost:** On a full disk, more calls are declined.
