# A call that read over 256 linked rows from disk stopped every vat
- **Found by:** the independent review of the design (case design/03; row 3.5).
- **How it showed:** another vat's caller waited 7 to 14 s.
- **Cause:** after 256 tries a step read on the kernel's thread, even if each try had got further.
- **Fix:** only a row that is missed again counts towards that, up to 65,536 tries in all. After 256 different misses a crank runs aside, and each miss there restarts the time after which a run is given up.
- **Test:** `a_crank_that_misses_row_after_row_never_holds_the_thread` in lab/sim/tests/scenarios/cold.rs, which failed without the fix.
- **Cost:** Such a call takes longer on a fast disk.
