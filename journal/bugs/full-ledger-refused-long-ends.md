# A full ledger refused the ends of many long settlements
- **Found by:** 500 settlements at once on real processes, whose payer's disk filled while they were held.
- **How it showed:** With references, 485 stayed on hold until the disk was freed, and 287 under version 0.7. With IDs of 128 bytes, all did.
- **Cause:** A full disk lets a message add 16 KiB. The escrow sent the ends again in messages that it measured in legs, and later in legs and references.
- **Fix:** It measures them by all that a ledger stores: IDs, references, names and lines. One settlement that passes the limit by itself [takes its room early](full-disk-kept-a-wide-settlement-on-hold.md).
- **Test:** `a_full_disk_takes_every_end_whatever_its_lines_say`. It was seen to fail without the fix.
