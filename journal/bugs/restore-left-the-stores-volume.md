# `restore` failed on a store that was a mount point, and moved one that was a link to another disk
- **Found by:** the independent test of the operator's tools (case operator/15; row 4.3).
- **How it showed:** With a mount it said "Device or resource busy". With a link it renamed the link, and the kernel then ran on
  the disk of its directory.
- **Cause:** It renamed the path `store`, and made a new directory there.
- **Fix:** A store that is a link or a mount point stays, and its old files go into a folder inside it.
- **Test:** `a_store_that_is_a_link_to_its_own_volume_is_restored_there` in crates/cli/tests/commands/disks.rs. A mount needs
  root, so only the case covers that.
- **Cost:** None.
