# An admission or a reinstatement lapsed with no alarm
- **Found by:** the independent test of membership and that of operators' tools (members/05).
- **How it showed:** The member was shut out, and nothing said why.
- **Cause:** Only decisions that shut something out raised an alarm, and a lapsed member was told no appointment.
- **Fix:** Those that let someone in raise one too, and the member is told every appointment. Governors who do not want it can expel a lapsed member, or suspend one again, which ends the alarm.
- **Cost:** None.
- **Test:** `an_admission_and_a_reinstatement_that_lapse_raise_alarms_until_the_governors_decide` in crates/cli/tests/commands/governors.rs. It was seen to fail on 0.6.0.
