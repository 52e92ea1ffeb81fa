# A full disk kept a wide settlement on hold (W40)
- **Found by:** an independent test.
- **How it showed:** A settlement with 500 to 1,000 legs at one ledger was decided, and stayed on hold until that disk was freed.
- **Cause:** A full disk lets a message add 16 KiB more than it frees, and its lines took more.
- **Fix:** A hold of over 100 legs takes that room as it is made, when it can still be refused. Its end frees it.
- **Test:** `a_full_disk_takes_a_commit_of_any_number_of_lines`, which takes the expected failure's place.
- **Cost:** Such a hold has a row of its own, with up to 90 KB more. One that an earlier release made has no such room.
