# Settlements that waited for one ledger stopped all pruning
- **Found by:** case limits/02.
- **How it showed:** With 80,000 of them, `prune` was never done, and forgot nothing else.
- **Cause:** Each was looked at again every second, ahead of all others, and a second's calls did not get round them.
- **Fix:** Such a try is set aside under what it waits for: its own finish, or a ledger's book. It is due again only when that has happened (`escrow/spared.rs`).
- **Test:** `settlements_that_wait_for_a_ledger_take_nothing_from_later_prunes`, in `escrow_sizes.rs`.
- **Cost:** Two new maps. A try costs a look-up as it finishes only if it is no later than one that was set aside.
