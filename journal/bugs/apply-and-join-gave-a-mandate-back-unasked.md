# `apply` and `join` gave hubs more of a mandate than its operator had left them
- **Found by:** an independent test of the operator's tools, in three cases.
- **How it showed:** A hub that `confine_mandate` had shut out debited again after an `apply` that said "Nothing to change". A bank's first `apply` widened a mandate that had been narrowed by hand. `join --hubs` made a second mandate, with a position of 0, beside one that was revoked or named `member:…`. None had `--yes`.
- **Cause:** Each went by what it remembered, or by what was in force, and not by what the ledger had. `apply` also shared the mandate before it looked who had it.
- **Fix:** Both look at the ledger first, and ask before they give more than it allows. `apply` shares nothing until that is agreed, and compares the terms of any mandate that its call would replace. `join` counts every mandate that may debit, and asks if one is revoked and the hubs have none in force.
- **Test:** The edits `ShutOut`, `Renew` and `TakeUp` of `apply_converges_on_a_scheme_that_pays_rightly_or_refuses_and_changes_nothing`, `a_first_file_asks_before_it_widens_a_mandate_that_was_made_by_hand` and `join_limits_the_mandate_that_the_hubs_have_whatever_its_name`. All three tests failed before the fix.
- **Cost:** One more question if a mandate returns to the file with other terms, or if `join` finds any revoked one. The ledger does not say whose that was.
