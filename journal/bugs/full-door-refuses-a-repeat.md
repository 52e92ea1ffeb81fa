# A full door said "did not run" while an earlier try waited in it

- **Found by:** the independent test of clients (case clients/10; row 1.13).
- **How it showed:** The earlier try then ran.
- **Cause:** The door indexed only the first try of a key, and forgot the key when that left.
- **Fix:** It indexes the newest.
- **Test:** `a_full_door_does_not_refuse_a_repeat_while_an_earlier_try_waits` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** None.
