# Legs by two names of a ledger changed places in a restore, and shared a reference (E38)
- **Found by:** an independent test (case answers/04), and a reading of [an earlier fix](two-legs-shared-a-cores-key.md).
- **How it showed:** A settlement credited the settlement account by two names of its ledger. Its two ISO 20022 entries had one `AcctSvcrRef`. After a restore each key could have the other's amount, so a core that had booked only one of them booked that amount twice.
- **Cause:** Both the feed's keys and the references tell such lines apart by their order. Each name's legs are applied, and put back, by themselves.
- **Fix:** The ledger of a bank that has a core declines a share that moves an account the same way as another name's share of that try does. `use_core` tells the ledger so. An account's lines in one direction then follow each other, in the order of their legs.
- **Not chosen:** To put the amount or the name in the key would change keys that cores have. To merge the legs would charge another mandate. To decline at every ledger would refuse sound settlements where nothing goes by order.
- **Tests:** `at_a_cores_ledger_an_account_pays_under_one_name_and_receives_under_one`, and `a_cores_commits_add_up_to_its_balance_in_whatever_order_a_restore_brings_their_lines`, which now compares each key's amount.
- **Cost:** Such a settlement is refunded as `not_allowed`. It must use one name. Those that a ledger held before its upgrade are as they were, and a core that was adopted earlier is covered from its first payment after the upgrade.
