# A stopped vat with a long queue could never be upgraded
- **Found by:** the independent test of the fix in restored-modules-of-0-4-take-direct-legs.md (case money/700). No release has it.
- **How it showed:** an escrow of 0.3 was restored with 51,000 open settlements, and each `vat upgrade` failed as `QueueFull`.
- **Cause:** the upgrade's crank sends to its own vat, and might use only half of a queue that does not drain before that crank commits.
- **Fix:** an upgrade's sends to a stopped vat always have room.
- **Test:** `a_stopped_vat_is_upgraded_however_long_its_queue_is` in vats/settlement/tests/settlement/stopped.rs.
- **Cost:** each upgrade may pass that queue's limit by what one crank sends.
