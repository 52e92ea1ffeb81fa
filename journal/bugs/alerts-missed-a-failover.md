# Two alerts missed what happened just after a failover
- **Found by:** the follow-up of the testers' leads (case leads/44; row 4.2).
- **How it showed:** `VatkeepNewDeadLetters` stayed silent for a dead letter that a new leader made before its first scrape.
- **Cause:** It looked for a rise within each copy's series, and the new leader's began at the higher value.
  `VatkeepTablesDiffered` had the same form.
- **Fix:** The first compares across the copies of a kernel. The second also fires for a series that begins above zero.
- **Test:** "what a new leader finds before its first scrape…" in deploy/alerts/vatkeep.test.yml.
- **Cost:** These two alerts have no `instance` label.
