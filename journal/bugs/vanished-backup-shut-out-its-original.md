# A backup that was given up shuts out its original while the arbiter is away (open)
- **Found by:** the independent test of admitted faults (admitted/43).
- **How it shows:** The original's call to a sound member waits until the arbiter returns.
- **Cause:** The backup reserved that member, and only the arbiter's word [ends a reservation](reservation-ran-out.md).
- **Why no member can end it alone:** The same is seen if the arbiter has bound the backup, and both are behind a cut. Taking the original's mark would then fence both stores.
- **What an operator can do:** `peer release MEMBER` ends the reservation on their word that the backup has gone. Before, only retiring the arbiter did. If the arbiter had bound the backup, it fences the original when it returns, as it would have anyway.
- **Test:** lab/known/admitted/43-vanished-backup-shuts-out-its-original. `an_operator_gets_a_member_back_from_a_vanished_backup_while_the_arbiter_is_away` in lab/sim/tests/scenarios/twins.rs sees the call wait without the command, and arrive with it.
