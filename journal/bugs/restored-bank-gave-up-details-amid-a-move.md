# A restored bank gave up details amid a move
- **Found by:** an independent test (case last-core/03), first under load.
- **How it showed:** The other bank had joined a new hub, and the restored one did so 5 s later. Its core got commits with no details, and `details_lost` was raised, though the other bank had them all.
- **Cause:** Any lasting error in answer to a fetch was taken for "it has none", also "that bank has not joined this hub".
- **Fix:** After `not_allowed` the bank asks again. `no_bank` still ends the search, since a line may name a ledger that has no bank.
- **Test:** `a_restored_bank_gets_its_details_once_it_has_followed_the_other_to_a_new_hub`, in `core_rules.rs`, which failed before.
- **Cost:** Whole commits wait until the two share a hub, as they do for a bank that is away (W63).
