# A long crank was run aside again and again, or for minutes, and its vat answered no one
- **Found by:** the independent tests of the design, the core and vats (cases design/02, core/07, vats/23 and vats/05; row 3.4).
- **How it showed:** a crank of 0.1 s that looked at promises which kept settling was begun 1,029 times. A join of 64,000 calls had no answer after 300 s.
- **Cause:** nothing counted a task's stale runs, or a run's turns, each of which copies the whole delivery.
- **Fix:** a task gets one run aside. If that is stale, or has taken 64 turns and a second apart from waiting for rows, the crank runs on the kernel's thread.
- **Test:** the two `a_long_crank_ends_though_*` in crates/kernel/tests/reruns.rs.
- **Cost:** such a crank holds the kernel's thread for its length, which its fuel bounds.
