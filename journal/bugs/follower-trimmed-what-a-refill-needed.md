# A refill began again after an election
- **Found by:** `a_refill_goes_on_after_a_restart_of_any_copy_or_an_election`, once longer messages had shifted its timing. It had failed on 5 of 60 other seeds before.
- **Cause:** Followers learnt which log to keep for a refill only at the leader's next report, up to half a second after it began. One that made a checkpoint meanwhile could not go on with it.
- **Fix:** The leader reports as it begins. 160 seeds of that test pass.
- **Cost:** One report to each copy.
