# One failed listing or read emptied the archive, or restored an old point
- **Found by:** the independent tests of assumptions and suspicions (assumptions/01, 02, 03, suspicions/04).
- **How it showed:** After one `EIO`, one error in a 200, or a second of 404s, pruning deleted the only rows. During a restore the same fault hid the newest stream, and the command succeeded.
- **Cause:** `object_store` leaves out what it cannot read, and pruning deleted whatever was not shown to be needed.
- **Fix:** Directories are walked by our own code, and a bucket's listing must be a whole `ListBucketResult`. Pruning deletes only from streams that it has read, spares every stream up to one that it could not, and stops if its listings disagree. A reader lists the streams twice, and asks by name for the piece after the last.
- **Cost:** A few more requests. Garbage stays behind a stream that cannot be read, until `verify`'s advice is followed.
- **Test:** `no_failed_or_short_answer_makes_pruning_remove_what_a_kept_point_needs` and the next two in crates/archive/src/tests/faults.rs. All were seen to fail without the fix.
