# A deal that 0.4 began was funded when it was not, and the other way round
- **Found by:** a review of the escrow's fixes (cases money/51 and money/58).
- **How it showed:** After a ledger's restore it stayed `funded`, the manual released its hold, and its commit made money.
  At an escrow that had ever been restored, the upgrade took `funded` from sound deals.
- **Cause:** Its call runs on 0.4's code, which neither watches its holds nor notes its history. New code cannot stop it
  from committing, nor tell whether it began before or after an earlier restore.
- **Fix:** The manual cancels such calls in its first step, and never releases a hold whose settlement could still commit.
  They lose `funded` when a mandate is replaced. At an escrow that was restored before the upgrade, they have it on the
  operator's `reconciled`.
- **Test:** `a_deal_of_the_last_version_is_funded_on_the_operators_word_and_until_a_ledger_is_restored` in
  examples/settlement/tests/settlement/upgrade.rs.
- **Cost:** Any restore ends the open deals of 0.4. Nothing enforces the cancelling.
