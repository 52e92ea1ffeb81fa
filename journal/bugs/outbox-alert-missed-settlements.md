# Settlements were refused before the alert for half-full outboxes fired
- **Found by:** a review of the fix that counts a waiting call at its cost (row 4.2).
- **How it showed:** about 500,000 settlements fill the outboxes, and `VatkeepOutboxHalfFull` waited for 2.5 million entries.
- **Cause:** the alert compared raw entries and bytes with half of the default limits. It also missed lower limits, and a long link's.
- **Fix:** the kernel's own percentages, which now count those costs, are the metrics `vatkeep_outbox_percent` and `vatkeep_peer_outbox_percent`.
  The alert and `vatkeep check` go by them.
- **Test:** `costly_calls_are_admitted_only_as_far_as_they_can_be_finished_and_plain_ones_to_the_limit` in lab/sim/tests/scenarios/backlogs.rs,
  and deploy/alerts/vatkeep.test.yml.
- **Cost:** the new rule is silent for kernels of 0.4.0.
