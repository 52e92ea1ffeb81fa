# `window_of` denied a pruned payment, and `why` showed a void as a payment
- **Found by:** cases user/13 and user/10.
- **Cause:** `window_of` did not know of prunes. `why` printed the impossible legs by which a hub uses up an ID.
- **Fix:** After a prune, `window_of` gives `null` only if each escrow can vouch that it has not paid that payer's ID, and otherwise `too_old`. `why` says that the bank voided the ID. The signed proof still has the escrow's own code, beside the reference `voided`.
- **Tests:** `banks_at_different_hubs_pay_ask_and_return_and_one_window_nets_them` and `a_void_is_not_shown_as_a_payment`.
- **Cost:** A program that asks with no `payer` gets an error in place of `null` once anything is pruned.
