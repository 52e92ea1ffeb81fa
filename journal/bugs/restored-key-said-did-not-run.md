# After a restore, a key said "did not run" of a call that had run

- **Found by:** reading the fix in paid-call-was-told-did-not-run.md, and then two scenarios.
- **How it showed:** a call was open when a backup was taken, and then ran. The restored kernel rejected it, and its key said `did_not_run`. So did a key that
  backpressure had turned back before the backup, and that had been repeated since.
- **Cause:** a key spoke only for the history that its kernel had, even where the kernel knew that another had had the same call.
- **Fix:** a restore or a move notes the last ID. A call from before it is in doubt where it would not have run. A refusal from before it is `UnknownKey`.
- **Test:** `a_call_that_was_open_in_a_backup_is_never_told_that_it_did_not_run` and the one after it in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** one more row in format 4. A move cannot be told from a restore, so its open calls are doubted too, and one that backpressure then turns back keeps that outcome.
  The witness's storms then failed now and then, until its judge learnt this rule (found by the last independent check of the record).
- **Left:** a call that first came after the backup has left no trace. Its repeat is a first try, and its key speaks only of that, as the guarantees say.
  To doubt it, a kernel would have to doubt every new key for a day. The libraries keep their own doubt.
