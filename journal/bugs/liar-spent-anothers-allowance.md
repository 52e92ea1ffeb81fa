# A member spent an honest kernel's allowance of unknown incarnations, and renewed its own
- **Found by:** the independent test of peers (cases peers/07, peers/03; rows 2.4, 3.9).
- **How it showed:** After one call with invented names had been passed on, true handoffs from that kernel arrived broken. A
  member that greeted as ever new incarnations made 400,000 rows.
- **Cause:** There was one count for all the names that a kernel passed on, and it belonged to the pair.
- **Fix:** The count belongs to the member. Names of an incarnation that the sender has met itself have a small allowance of
  their own for each home; the low bit of the pin says so, which release 0.4 ignores. Each greeting as a new incarnation
  still leaves one row.
- **Test:** `names_that_a_member_invents_do_not_use_up_the_allowance_of_a_kernel_that_passes_them_on` and
  `a_member_gets_no_new_allowance_by_greeting_as_a_new_incarnation` in lab/sim/tests/scenarios/nonsense.rs.
- **Cost:** None.
