# A few endless loops froze their vat for minutes, and quick calls between slow ones ended shedding
- **Found by:** the independent test of the core (cases core/460 and core/462).
- **How it showed:** a sound call behind twelve loops waited 106 s at an idle kernel. Behind a burst in which one call in 21 was slow, it was neither run nor refused.
- **Cause:** the throttle was 20 times a crank's cost with no bound, and a loop that reads now earns 20 times the fuel. Shedding counted waits only up to
  eight times the vat's quicker pace, which was unknown for 16 cranks. Ten quick cranks made it forget the wait.
- **Fix:** a throttle for fuel is at most 4 s divided by the queue's length. The pace is gone, and the time before one task counts for up to 5 s.
  A vat sheds while its cranks have averaged over 2 ms since its queue formed.
- **Test:** `throttles_for_endless_loops_leave_time_for_the_call_behind_them` and `quick_calls_between_slow_ones_do_not_end_shedding` in
  lab/sim/tests/scenarios/overload.rs.
- **Cost:** a vat with a long queue of loops takes the share of any slow vat, and no longer a twentieth. A pause counts for up to 5 s of a wait.
