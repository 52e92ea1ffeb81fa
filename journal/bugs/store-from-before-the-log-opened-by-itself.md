# A party that was restored from before its upgrade opened with what 0.5 had revoked
- **Found by:** the independent test of recovery (recovery/14).
- **How it showed:** A revoked teller emptied an account.
- **Cause:** The directory's word was taken to cover everything since the backup, but a log begins at the upgrade.
- **Fix:** Both logs begin with a mark of the upgrade. A store that replays that mark waits for its operator.
- **Cost:** An operator acts.
- **Test:** `a_party_that_is_restored_from_before_its_upgrade_waits_for_its_operator` in vats/settlement/tests/settlement/old_stores.rs, which failed before
  the fix.
