# After an interrupted `restore`, the kernel began an incarnation with no vats
- **Found by:** the independent test of operators' tools (operator/14).
- **How it showed:** A second restore was killed while the first one's request was pending. The kernel served, empty.
- **Cause:** The request did not say which store it was for, and `restore` took it back only when it had succeeded.
- **Fix:** A request notes whether the store held anything, and an empty one is then refused. `restore` first takes back any request, and `first-run`.
- **Cost:** After a restore that fails, a pending `incarnation new` must be repeated.
- **Test:** `no_request_for_an_incarnation_starts_an_empty_kernel_in_place_of_a_store_or_a_backup` in crates/cli/tests/commands/disks.rs. It was seen to fail without the fix.
