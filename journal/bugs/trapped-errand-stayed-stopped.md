# After a trap, a bank's or a hub's own work waited for an operator
- **Found by:** reading the fix for cancelled errands.
- **How it showed:** A queue was not served, and no rows were read, until `vat retry`, `vat cancel` or an upgrade.
- **Cause:** Each step begins the next, and the kernel's word of a failed one was only logged.
- **Fix:** `send_failed` begins all the work anew from stored state, after a pause that doubles from 1 s to 512 s.
- **Cost:** A lasting fault leaves another trapped call after each pause, and a bank goes over its errands each time.
- **Test:** `work_goes_on_after_a_trap` in vats/payments/tests/payments/traps.rs, which failed without the fix.
