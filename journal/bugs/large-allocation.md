# One allocation of 65 MiB was out of memory

- **Found by:** a lead of the independent test of vats.
- **How it showed:** `OutOfMemory`, at half of the 128 MiB that a crank has.
- **Cause:** Every block was a power of two.
- **Fix:** A block of over 64 MiB is cut to its size.
- **Test:** `one_allocation_may_take_most_of_the_memory` in crates/vats/tests/fuel.rs.
- **Cost:** None.
