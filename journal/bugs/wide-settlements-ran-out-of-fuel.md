# Calls within the limits ran out of fuel
- **Found by:** the independent tests of stress, reports and banks (stress/06, reports/04, banks/14).
- **How it showed:** A ledger with 1,000 names could not be connected or repeated at, `follow` failed on wide settlements, and a large biller could return nothing.
- **Cause:** Each name was sent every leg, and rewrote the list of names. `follow` saves its page. A return read every payer's lines of its ID.
- **Fix:** A ledger is asked once, 64 names are indexed, `follow` has shorter pages, and lines are indexed by payer.
- **Cost:** None.
- **Test:** `the_widest_settlements_can_be_followed_and_repeated_at_a_ledger_of_a_thousand_names`, which failed before the fix, at its first step.
  The biller has only its case.
- **Left:** Lines that 0.6 read keep the old index until they are pruned.
