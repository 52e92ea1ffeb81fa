# A machine that was rolled back with its memory gave out the same URLs again
- **Found by:** the independent test of assumptions (case assumptions/03; row 2.3).
- **How it showed:** One client's URL led to an object that was later given to another.
- **Cause:** Tokens and vats' random numbers came from a generator that was keyed once a boot.
- **Fix:** A node draws each from the system as it is made. The simulator and the test kit keep the seeded generator.
- **Test:** `they_give_out_different_urls` in crates/kernel/tests/clones.rs.
- **Cost:** One read of the system's entropy for each new URL and each `random()`.
