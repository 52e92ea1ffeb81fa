# A one-way call that returned a rejected promise failed unheard
- **Found by:** the independent tests of the core and of vats (cases core/03 and vats/14; row 1.3).
- **How it showed:** a method that passed a one-way call on, and returned that call's promise, lost 37 of 40 to backpressure. `send_failed` never ran.
- **Cause:** the value that a one-way call returned was dropped, even if it was a promise.
- **Fix:** the kernel follows that promise, and fails the call if it is rejected. The simulator's oracle now demands this of every seed.
- **Test:** `a_one_way_call_fails_if_the_promise_that_it_returns_is_rejected` in lab/sim/tests/scenarios/one_way.rs.
- **Cost:** one promise row while the returned promise is pending. Kernel rows have format 4.
