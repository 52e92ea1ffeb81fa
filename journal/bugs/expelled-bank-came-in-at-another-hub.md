# An expelled bank was admitted by a hub where it had yet to enlist
- **Found by:** case operator/08.
- **Cause:** `expel` recorded only a bank that had come, and a hub knew nothing of the others' expulsions.
- **Fix:** `expel` bars the name and its member's address. A hub admits a bank for the asking only if every other hub has answered that it has not expelled it. That admission is a note which counts only if nothing earlier in the log forbids it. `apply` opens a hub to members only once it is linked.
- **Test:** `a_bank_that_any_hub_has_expelled_is_admitted_by_none_for_the_asking`.
- **Cost:** While a hub is away or has yet to be upgraded, a new member needs `admit`.
