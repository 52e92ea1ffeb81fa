# `apply` at a restored hub that admits members overlooked a bank that had left the file
- **Found by:** an independent test.
- **How it showed:** A file added a bank after the hub's backup. After the restore the bank left the file, `apply` said that there was nothing to change, and the bank went on paying.
- **Cause:** The list of what `apply` gave went back with the backup. With `admit_members`, it took every member for one that had asked.
- **Fix:** The hub keeps which members only asked, from its log. `apply` names the others that the file lacks, as it does without `admit_members`.
- **Tests:** `apply_names_a_bank_that_a_forgotten_file_gave_a_restored_hub_which_admits_members`, in the commands' `hubs.rs`; `a_restored_hub_knows_which_members_only_asked`, in `hub_rules.rs`.
- **Cost:** A row for each member that asked. One that asked under an earlier release is named too, once after each restore.
