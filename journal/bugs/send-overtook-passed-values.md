# A send overtook the values of promises that its crank had passed before it

- **Found by:** the independent test of the core (case core/100). No release has it.
- **How it showed:** one crank fulfilled and sent 100 promises of 30 kB, and then sent `closed`, which ran while the last was pending.
- **Cause:** values that a full step had no room for waited behind all that it had put off, so that each would be sent only once.
- **Fix:** a value that is owed goes before anything else that is stored. Only telling the peer to forget it waits until the end, so it is still sent once.
- **Test:** `no_send_overtakes_the_values_of_promises_that_a_full_step_passed` in lab/sim/tests/scenarios/large_steps.rs.
- **Cost:** None.
