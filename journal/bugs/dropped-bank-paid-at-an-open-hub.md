# A bank that had left the file paid on at a hub that admits members (A5)
- **Found by:** an independent test of `apply`.
- **How it showed:** Two hubs had `admit_members`. The second skipped the revision that added a bank, which enlisted there for the asking. The file dropped it. The first hub expelled it, the second said "Nothing to change", and the bank paid through the second.
- **Cause:** A hub asked the others about expulsions only when a bank enlisted, and never heard of a later one.
- **Fix:** `expel` tells every other hub, which expels that name too unless its own operator has admitted it. So the order of an enlistment and an expulsion no longer matters.
- **Not chosen:** Having the second hub's `apply` ask the others. It would miss the bank whenever it applied before they did.
- **Test:** `once_any_hub_has_expelled_a_bank_it_pays_only_where_an_operator_has_admitted_it`, over seeded enlistments, admissions, expulsions, cuts and restores.
- **Cost:** With `admit_members`, `expel` and an `apply` that drops a bank fail while another hub is away, though they take effect at their own. A hub of 3ff6ef27 is not told.
- **Left (A6):** An independent test of this fix found that 3ff6ef27 logged an enlistment just as it did an operator's `admit`, so those banks count as the operator's. To count them all as enlisted would let one hub's `expel` undo another operator's choice.
