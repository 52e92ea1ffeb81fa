# A restart of all copies dropped settlements that had time left (W61, X3)
- **Found by:** `vatkeep-lab bench storm --copies 3`, and an independent test (X3).
- **How it showed:** All three copies were killed and started again, with no reboot. If another one then led, open settlements got `busy`, "could not measure an outage".
- **Cause:** Only the copies' memory dated the last record. The store has a reading of the last leader's machine's clock, which no other copy could compare with anything.
- **Fix:** Each report between copies gives its sender's clocks. The new leader's kernel [measures by the last leader's](../clocks.md#when-every-copy-restarts), to within a round trip.
  An independent test then found it unfixed where the leader's process had begun as the only copy, whose clock has another name. That clock is now renamed as the kernel gains copies.
- **Cost:** About 33 bytes in each report, which earlier programs ignore. Nothing is stored. The outage is still unmeasured if that machine has rebooted, or if the others go on without it. A copy whose wall clock is ahead [adds that much doubt](frozen-clocks-hid-an-outage.md).
- **Tests:** `a_restart_of_all_copies_is_measured_whichever_leads_next` in the simulator, over seeded orders, gaps and wall clocks, and `an_open_settlement_commits_after_all_copies_restart_and_another_leads` on real processes.
