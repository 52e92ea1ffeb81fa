# A restored copy served a root that the other copies listed as revoked
- **Found by:** the independent test of the operator's tools.
- **How it showed:** It had been away during the revocation, and was started first.
- **Cause:** It heeded only its own `urls.revoked`, once, as it booted.
- **Fix:** It reads the others' files before it serves. If one is out of reach, it lists that, and whichever copy leads tells the store once that file can be read.
- **What is left:** While a copy is absent, every URL is suspended until the operator keeps them. A census of what 0.6 revoked is heeded only at the boot, since later it would revoke new URLs.
- **Cost:** A restored boot waits up to 5 s for a silent copy. Each new leader asks the others once more, beside its work.
- **Test:** `a_restored_copy_heeds_what_only_the_others_list_before_it_serves` and `a_restored_copy_that_serves_beside_a_new_one_suspends_urls` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
