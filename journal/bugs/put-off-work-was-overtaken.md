# Sends overtook the resolutions and queued calls that a full step had put off
- **Found by:** a review of the budget of a step (cases core/40 and core/41). No release has it.
- **How it showed:** after one crank fulfilled 100 promises with 30 kB each, its next send arrived while 25 were pending. A call
  made after `fulfil` ran before the call that had been pipelined to that promise.
- **Cause:** a full step stored what it had yet to do to promises, but the crank's later acts, and later steps, went ahead at once.
- **Fix:** once anything is stored, the crank's later sends, resolutions, revocations and result are stored behind it, and the
  scheduler takes no other step until all of it is done.
- **Test:** `no_send_overtakes_the_resolutions_of_a_full_step` and `no_call_overtakes_the_queues_that_a_full_step_sends_on` in
  lab/sim/tests/scenarios/large_steps.rs.
- **Cost:** all other work waits while a crank's vast consequences are carried out, though in bounded records. A send that is put
  off is logged twice.
