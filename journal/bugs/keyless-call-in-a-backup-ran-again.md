# A client's call with no key ran again in a new incarnation (part of E37)
- **Found by:** a reading of [an earlier fix](peers-call-in-a-backup-ran-again.md).
- **How it showed:** The call waited at a vat in the backup. Its client then had its answer, and the restored kernel ran it again.
- **Cause:** A client's call was known by its key, so one with none passed for a vat's. So did an item with no key, once its batch had been held in doubt and taken apart.
- **Fix:** Every client's call that is stored has a report (`Report::of_client`). With no key it is one that 0.7 already reads, and that tells no one. So no format changes.
- **Cost:** Three bytes and one allocation for each such call that is more than a read. After `incarnation new` it does not run even if nothing was lost, as a keyed one does not. A backup of an earlier release lacks the mark.
- **Test:** `no_clients_call_that_waited_in_a_backup_runs_in_a_new_incarnation_and_each_does_after_a_move` in lab/sim/tests/scenarios/batches.rs, over 40 seeds. It failed without the fix.

## What is left

A queued call from a vat of the same kernel still runs, and may send by name what the lost history had sent. No rule of the kernel's is right for it.

A peer's or a client's call is dropped because its caller did not go back in time, and may have had an answer. Here the caller went back with the callee. In the history that is left, the call runs once.
Only a third kernel sees a repeat, and it would see the same from a backup that was taken one crank earlier or later.

| Rule | Why not |
|---|---|
| Fail each such queued call in doubt | The repeat stays wherever the caller had yet to send, or the callee was suspended: `known_issue_a_call_that_was_suspended_in_a_backup_sends_by_name_again` has no queued call. And it would drop work between two vats whose references still work, and whose rows both say that it has not run. |
| Refuse sends by name from whatever the backup had under way | That work may be a row. A vat that keeps a list of things to send, and sends it on its next call, looks like one that has just been asked. Rows are opaque to the kernel. |
| Refuse all sends by name after a restore | Those are how the shipped vats recover. |
| Have the receiver drop repeats | The second message is made afresh, perhaps in another order. Equal arguments may be two true orders. Only an ID that the vat gave it tells them apart. |

So the cure is in the vat: an ID, or a look at `incarnation()`. This argument has had no second reading.
