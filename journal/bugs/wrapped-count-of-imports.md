# A member wrapped a count of imports, and `status` and `peer retire` then aborted the kernel
- **Found by:** the independent test of peers (case peers/14; row 1.5).
- **How it showed:** "attempt to add with overflow" at every `status`, `check`, scrape and retirement, also after a restart.
- **Cause:** A range that was cut in the middle of one object number was saved as the whole table's digest. The drops that
  followed took its count below zero.
- **Fix:** A pass with such a range replaces no digest. A count stops at zero, and a boot recounts one that is above the
  number of rows in the table.
- **Test:** `imports_that_share_one_number_do_not_put_their_count_out` and
  `a_count_of_imports_that_has_wrapped_is_mended_at_the_next_start` in lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** None.
