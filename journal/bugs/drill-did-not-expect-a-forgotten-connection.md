# The drill called a forgotten connection an unreported loss

- **How it showed:** `what_wiped_and_restored_disks_leave_open_is_listed_as_in_doubt` failed once in six runs on a busy machine.
- **Cause:** One kernel is wiped, and another is then restored. If its backup came before it connected the new ledgers, its escrow rightly refuses them.
  The judge dated from when direct legs needed no `connect`.
- **Fix:** It accepts that refusal only where the escrow's own loss excuses the operation, and one of its ledgers' kernels was wiped, and linked again after that backup.
