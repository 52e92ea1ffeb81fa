# An alias that was loaded without error paid another customer
- **Found by:** an independent test by a new user.
- **How it showed:** `Jo Ann` was loaded for one account and `joann` for another. A payment to the first went to the second.
- **Cause:** A row replaced any holder of its key, in which case and spaces do not count.
- **Fix:** Aliases with the same plainest spelling lead to one account. A row moves one only if it names the holder. A load is judged again at its place in the log, so of two that race one is refused, and the same one after a restore.
- **What failed:** The first version spelt each row as it took the note, and 1,000 long aliases that were not ASCII ran out of fuel. Had only the note done so, it would have stopped the bank for good. Rows are now spelt in slices, before they are logged.
- **Cost:** `weiß` and `weiss` can no longer be given to two accounts, though such a pair that is stored goes on working. A program that moves aliases must give `moved_from`.
- **Test:** `no_load_gives_an_alias_to_a_second_account_however_it_is_spelt` and `of_two_loads_that_race_for_an_alias_one_is_refused_also_after_a_restore` in vats/payments/tests/payments/aliases.rs, which failed before the fix.
