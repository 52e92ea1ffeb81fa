# A good reference died with its giver, if its taker was not yet on the home's roster
- **Found by:** the independent test of admitted faults (admitted/36).
- **How it showed:** `NoSuchObject`, though neither the home nor the taker had lost anything.
- **Cause:** Before it let go of what a lost peer held, the home asked only its own roster.
- **Fix:** Each answer names its sender's roster. A kernel among those that the home lacks holds up the release until the home adds or retires it.
- **Tried first:** The giver named each taker to the home, which stored that. But a liar's inventions then outlasted its retirement, as two tests in nonsense.rs showed.
- **Cost:** Nine bytes for each member in each answer. Where rosters differ for good, a lost peer's holds stay until an operator acts; `status` names the kernel.
- **Left:** A taker that no remaining member lists, as when the home retires the only one that did. See `known_issue_a_reference_dies_if_its_home_retires_the_only_member_that_lists_its_taker`.
  No further attempt was made. The giver can add the taker and hand the object over while it is cut off from the home. All that the home and its members then see is the same as if there were no taker,
  and in that case the object must be collected. Only hearing kernels that are off the roster could tell the two apart, and such a kernel may be silent for any time.
- **Test:** `an_object_outlives_its_giver_until_its_home_has_added_the_taker` in lab/sim/tests/scenarios/handoff.rs. It was seen to fail without the fix.
- **Later:** Such a reference now breaks as `PeerRetired`, if its taker has retired the giver too (`a_reference_that_dies_with_its_retired_giver_says_so`).
  The home must say that the name was genuine. On the taker's word alone, a retired liar's forgeries broke so too, as three fixed seeds showed.
  An answer with no roster, as 0.6 gives, now counts as silence (`an_answer_to_a_canvass_that_has_no_roster_counts_as_silence` in nonsense.rs).
