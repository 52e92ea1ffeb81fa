# An upgrade from 0.6 trapped the calls that were open
- **Found by:** the independent test of the operator's tools (tools/07, tools/09). The new test found the bank's and the screen's cases.
- **How it showed:** A payment that its hook had accepted failed, and `check` warned of a call that no retry could end. A bank's open `follow` trapped on a failed request. A screen's upgrade was refused while it had a question open.
- **Cause:** The ledger's compact root, accounts and connections gained fields, which the code of 0.6 cannot read. `DESPITE_OPEN_CALLS`, which 0.5 needs, hid that.
- **Fix:** Those fields are in maps, so a `vote` ends on its own code, and no hook is asked twice. The new code takes over a ledger's `seek` and `ask`, a bank's `follow`, `request` and `prompt`, and every call that connects a ledger. An upgrade logs each place that it passes over.
- **Cost:** One more row is written for each payment from an account that has controls. A ledger that has had a hook or an offer looks up two more rows for each try.
- **Test:** vats/payments/tests/payments/left_by_0_6.rs upgrades all eight modules of 0.6, with some forty kinds of call open, and fails on any new place in that log. Before the fix it logged the ledger's three places, and failed at the screen. Its test of `follow`, and `a_backup_of_0_6_recovers_only_once_it_is_upgraded_again`, also failed before.
