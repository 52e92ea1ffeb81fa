# A kernel with little to do chose its leader by old figures (W59)
- **Found by:** case kernels/08, and a crowded run of `the_lead_goes_to_the_copy_that_is_preferred`.
- **How it showed:** At two calls a second, a slow leader was kept for 6 s. An idle kernel never gave the lead to its preferred copy.
- **Cause:** Each figure came from the last 16 samples, however old. An idle kernel takes none, so one slow spell stood against a copy for good, or cost a leader its place after it had ended.
  A copy that had once given up the lead for slowness was also passed over for two minutes, even if the operator then named it. The failed run's logs were not kept, so which of the two struck it is unknown.
- **Fix:** The leader holds [a trial](../shown-to-be-quicker.md) while a figure could move the lead. A new preference clears a copy's record.
- **Tests:** `at_any_pace_a_leader_that_alone_becomes_slow_…`, `a_slow_spell_that_has_ended_…` and `a_copy_that_was_slow_while_it_led_…`, in turns.rs.
- **Cost:** During a trial, up to ten empty entries a second, and a report on every link at each tick. A report has one more byte.
  An idle kernel makes no checkpoint, so trials add at most 500 entries between its records (`trials_of_a_preferred_copy_that_stays_slow_…`).
