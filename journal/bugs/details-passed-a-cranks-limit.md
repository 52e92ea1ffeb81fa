# Loops over payments with details could pass a crank's limit
- **Found by:** reading. It was not reproduced.
- **How it showed:** By the code, look-ups, reminders, fetches and pruning each read a parcel of up to 1 MiB for each payment. A return scanned every payment under its ID, and a release listed every hold. Open payments could hide the rest from pruning.
- **Cause:** They were bounded by rows, or not at all.
- **Fix:** Each ends its slice once its crank is spent, and a parcel is read once in a crank. A return finds its first payment from its line. Pruning keeps its place.
- **Test:** `no_loop_over_payments_with_details_passes_a_small_limit` in vats/payments/tests/payments/core_rules.rs. It is too small to fail without the slices of look-ups and fetches.
- **Cost:** A look-up takes one more crank. A bank may answer a fetch with `too_many`, and is then sent each half.
