# `apply` passed though a restore had brought back what the file had dropped
- **Found by:** an independent test.
- **How it showed:** A hub went on admitting any member, and a dropped `payer` went on debiting. Both had been given after the backup. `apply` said "Nothing to change".
- **Cause:** A restore takes back the list of what `apply` gave. The review after it guessed from the file which vats recover, so it never asked a hub or a bank. And it knew only the kinds of right that a vat can list.
- **Fix:** Every shipped vat is asked. The kernel also keeps the ID of each pinned URL that a restore has recalled, and `apply` waits for any that works and is not one of its own gifts. That covers any vat and any kind of object.
- **Also:** A bank that had enlisted for the asking stayed marked so once a file named it, and the review passed it over. `apply` now admits it (`a_bank_that_came_for_the_asking_is_the_files_once_that_names_it`).
- **Left at first:** [A5](dropped-bank-paid-at-an-open-hub.md).
- **Not chosen:** Naming every pinned URL that the file does not give. Each restore of a bank would then need `--keep`, which operators would learn to add unread.
- **Test:** The edits `OpenAndRestore` and `GiveAndRestore` of `apply_converges_on_a_scheme_that_pays_rightly_or_refuses_and_changes_nothing`.
- **Cost:** Eight bytes for each such URL. At a kernel that has been restored, `apply` reads the list of URLs, and a URL that was pinned by hand after the backup needs `--keep VAT` once.
