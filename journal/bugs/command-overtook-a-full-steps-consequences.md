# An operator's command ran a vat ahead of what a full step had left
- **Found by:** the simulator, in one of 20,000 seeds with three copies.
- **How it showed:** `vat retry` resumed a call that found an object alive, though an earlier crank had revoked it. `vat cancel`, an upgrade and a deploy could do the same.
- **Cause:** A full step stores the rest of its consequences, and the scheduler takes no step until they are done. Commands do not pass through the scheduler.
- **Fix:** A command that runs a vat waits for them too. If a full disk has stalled them, it is refused.
- **Test:** `no_command_runs_a_vat_ahead_of_what_a_full_step_left` in lab/sim/tests/scenarios/large_steps.rs.
- **Cost:** Such a command waits as long as a call would.
