# A page of large settlements ran out of fuel
- **Found by:** the independent test of money (case money/17; row 4.4).
- **How it showed:** `settlements` failed once the escrow had some 500 settlements of 1,000 legs.
- **Cause:** A page was bounded by its rows alone, and each row is read whole.
- **Fix:** It also ends after 2 MiB of legs.
- **Test:** `a_page_of_large_settlements_ends_early` in vats/settlement/tests/settlement/settling.rs.
- **Cost:** None.
