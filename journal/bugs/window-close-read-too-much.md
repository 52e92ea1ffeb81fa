# Closing a window read more than a crank may
- **Found by:** `national-by-name.toml`, in whose burst a hub's `work` trapped: "the crank read, wrote and sent over 33554432 bytes".
- **Cause:** By the code, a close looks up each pending settlement, a thousand to a crank. A look-up was one row, and on [a shelf](../shelves.md) it is some 25 buckets of 1.5 KiB. The first guess had been an escrow's flight out of fuel.
- **Fix:** It takes a hundred at a time. The same workload then had no trap.
- **Others of its kind:** Every search of a shelf was then traced to its crank. Two more grew with the load, and both trapped in a test. A bank searched once for each line that ended a pending order, though it had that line in hand. A page of `queued` searched for each of up to 1,000 orders, and now takes a slice to a crank.
- **Bounded already:** A look-up of details opens up to 128 parcels, but a batch of calls has 80 KiB at most. A test with 40 full ones passed, so parcels were not split. A restored ledger reads a batch's row several times for each entry of a book's page: between 8 and 16 MiB of its 32, with 4,000 holds and long references.
  The escrow and the ledger have no shelves. A search of their loops over maps found one with no slice: an operator's `resolve` looks through a lost escrow's holds for its own.
- **Tests:** `vats/payments/tests/payments/bounds.rs`, in which a crank may read an eighth of the usual. Each failed without its fix. They count bytes, and not fuel.
