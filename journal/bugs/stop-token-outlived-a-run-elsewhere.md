# A clean stop's token outlived a run elsewhere, and vouched for an old disk (part of N17)
- **Found by:** case late/02, in an independent test of [the fix that brought the token](copies-took-a-disks-word.md). No release had it.
- **How it showed:** The third copy was voted out. A voter stopped cleanly, and next ran on another machine, where all three confirmed a write. It then came back on its first machine and old disk, beside an emptied partner. They served without the write, and did not wait for the third.
- **Cause:** Only a start on the same machine takes the token. That machine's memory and disk are just as after a plain stop, in which [case core/03](pair-forgot-its-vote.md) wants them to serve. Only the time that has passed differs.
- **Fix:** A token lapses 10 s after its stop began, by the clock that counts from the machine's boot. And no third copy votes again while one may be good. The two first commit that they will leave no more, and the leader then waits until it has known the other's process for 15 s.
  So while a token is good, three voters have confirmed nothing since its stop. Tokens are left only once format 5 is in force, since an earlier leader would not wait.
- **Two slips in the fix,** which an independent test found. A voter that restarted more often than each 15 s kept the third out for good. So 15 s from that commit will do too, and the copies' reports pass on its age.
  And if the third died again during the wait, tokens never came back. They now do after a minute. The tests are `however_often_the_two_restart_…` and `the_two_leave_tokens_again_…`.
- **Tests:** `a_token_that_a_copy_has_left_on_another_machine_loses_nothing_that_three_voters_confirmed` and `a_token_lasts_for_ten_seconds_and_a_restart_of_a_voter_keeps_the_third_out_for_fifteen`.
- **Cost:** If the other voter is down too, a clean stop of over 10 s needs the third copy or `force-join`. The third's return takes one more entry and one more save of each ballot, and waits up to 15 s after a voter's restart. A kernel whose third copy was voted out before format 5 has no tokens until that returns. A report and an entry that lists the members have one more byte.
- **Left:** A machine that goes back with its memory takes its clock along (N17). And the copy may run elsewhere, confirm a write with the other voter and be back within those 10 s. If both then lose that write, the two serve at once without it. That is the loss of both disks of a pair, which no design here outlasts.

| Rejected | Why |
|---|---|
| [No token](../alternatives/no-stop-token.patch) | It is the smallest rule, but core/03 then needs an operator |
| Tying the token to the mount, or to the files' times | A clone of the disk can run elsewhere while the original stays untouched |
| The wait alone, with no entry before it | The change that takes the third back may be on its way as the voter stops. Its next process then commits it at once. |
| Confirming nothing until a token has lapsed | A crash cannot be told from a stop elsewhere, so each would cost 15 s |
