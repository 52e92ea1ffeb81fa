# Closing a window read more than a crank may
- **Found by:** `national-by-name.toml`, in whose burst a hub's `work` trapped: "the crank read, wrote and sent over 33554432 bytes".
- **Cause:** By the code, a close looks up each pending settlement, a thousand to a crank. A look-up was one row, and on [a shelf](../shelves.md) it is some 25 buckets of 1.5 KiB. The first guess had been an escrow's flight out of fuel.
- **Fix:** It takes a hundred at a time. The same workload then had no trap. It needs a large shelf and a thousand pending settlements, and has no test of its own.
