# Legs that a ledger lost were left out of the manual's recovery
- **Found by:** the independent test of money and of recovery (cases money/10, money/71 and recovery/82; row 1.10), and the
  check of leads (leads/42).
- **How it showed:** With an escrow and a ledger on one restored kernel, the manual's steps made money and nothing was
  listed. So they did when `since` was a little late. Repeating them moved a mandate's position twice.
- **Cause:** The manual took lost legs only from the escrow, chose them by two machines' clocks, and shifted the position by
  hand.
- **Fix:** The manual goes by no clock, and `adjust` moves the position with a leg that is new. A restored escrow raises
  `unreconciled` until the statements have been checked by `missing.py`, which lists each ID whose lines do not add up. Sums
  alone were tried first: the model test then lost one currency's half of an exchange unseen, so a reserve now says how many
  legs there are. The lost legs themselves cannot be recovered from the vats without giving each ledger the others'
  accounts, so they come from the client or the back office.
- **Test:** `after_any_restores_the_manual_conserves_money_or_lists_what_is_missing` in
  vats/settlement/tests/settlement/model.rs; `a_restored_escrow_raises_an_alarm_until_the_statements_have_been_checked`
  in lost_disks.rs; the test of docs/reference/back-office.md.
- **Cost:** Holds and entries have one more field, so a ledger cannot go back to the module of 0.4. `reserve` and `adjust`
  take more optional arguments. Legs that name no teller, or were settled before `connect` was called again, are checked by
  their sum alone.
