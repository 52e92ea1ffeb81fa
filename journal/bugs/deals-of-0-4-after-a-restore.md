# A deal that 0.4 began was funded when it was not, and the other way round
- **Found by:** a review of the escrow's fixes (cases money/51 and money/58).
- **How it showed:** After a ledger's restore it stayed `funded`, the manual released its hold, and its commit made money.
  At an escrow that had ever been restored, the upgrade took `funded` from sound deals.
- **Cause:** Its call ran on 0.4's code, which neither watches its holds nor notes its history. So did a call of 0.3.
- **Fix:** The kernel offers a vat's new code each call that is open on old code, after the upgrade and before the call
  resumes. The escrow takes over every settlement that could still commit. The first fix had the operator cancel such calls,
  which nothing enforced. Refusing the upgrade instead would have barred any escrow that always has a deal open.
- **Test:** `deals_of_earlier_versions_are_taken_over_and_refunded_once_a_hold_is_lost`,
  `a_settlement_of_an_earlier_version_does_not_commit_on_a_hold_that_was_lost_while_it_waited_for_another` and
  `a_sound_deal_of_the_last_version_stays_funded_though_its_escrow_was_once_restored` in
  vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** The SDK has `Vat::TAKE_OVER`, and the kernel one more kind of delivery and of task. Each call that is open at an
  escrow's upgrade costs a crank or two more, and checks its holds before it commits.
