# A backup that was given up shuts out its original while the arbiter is away (open)
- **Found by:** the independent test of admitted faults (admitted/43).
- **How it shows:** The original's call to a sound member waits until the arbiter returns.
- **Cause:** The backup reserved that member, and only the arbiter's word [ends a reservation](reservation-ran-out.md).
- **Why no member can end it alone:** The same is seen if the arbiter has bound the backup, and both are behind a cut. Taking the original's mark would then fence both stores.
- **Not tried:** A command by which an operator says that the backup is gone.
- **Test:** lab/known/admitted/43-vanished-backup-shuts-out-its-original.
