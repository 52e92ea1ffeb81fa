# Each call to a promise walked its whole chain of leaders
- **Found by:** the independent stress test (case stress/03; row 3.5).
- **How it showed:** one crank with 1,000 calls to the head of 500,000 followers held the thread for over a minute.
- **Cause:** a chain that grows at its far end was never shortened.
- **Fix:** walks leave shortcuts in memory, which are dropped if a promise leaves the middle of a chain. Probes follow the whole chain. The first walk is still one step.
- **Test:** `calls_to_the_head_of_a_long_chain_of_promises_do_not_each_walk_it` in crates/kernel/tests/chains.rs, which failed without the fix.
- **Cost:** Up to about 8 MiB of memory.
