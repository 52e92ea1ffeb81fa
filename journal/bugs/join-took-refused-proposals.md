# `join` appointed governors who had not signed
- **Found by:** the independent test of membership (members/04).
- **How it showed:** After `submit` had refused an appointment, `join` put it in force everywhere.
- **Cause:** Only `submit` asked for the new governors' quorum.
- **Fix:** Every kernel asks for it, however the statement comes. `join` refuses a file that is a lone proposal. A fully signed proposal that has been overtaken, and is pasted into an invitation, still passes, since it looks like one that another kernel took in time.
- **Cost:** An appointment that 0.6 took without that quorum stays where it is, and spreads no further.
- **Test:** `join_takes_no_proposal_that_submit_would_refuse` in crates/cli/tests/commands/governors.rs. Seen to fail on the program without the fix.
