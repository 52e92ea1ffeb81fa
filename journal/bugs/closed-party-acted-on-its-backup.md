# A closed party answered from its backup, and took changes that its log undid
- **Found by:** the independent test of recovery (recovery/06 and 07), the independent test of admitted limits (admitted/11), and the test of
  suspicions (suspicions/13 and 46).
- **How it showed:** A mandate that was narrowed during a recovery stayed wide. A revoked reader was served. A reader got an old balance, and a desk
  `null` for a paid ID. The steps with no directory left out `split`, and undid a `disconnect`.
- **Cause:** Mandates were changed before the log had come. Readers were served once it had, though no one vouched for it, and whatever the books
  lacked.
- **Fix:** A change to a mandate waits for the log. Desks and readers wait until the party is sure, balances until the ledger is open, and an unknown
  ID until the escrow is whole. The steps connect first, and name every change.
- **Cost:** Reads fail during a recovery. A root still shows what it has so far.
- **Test:** The first three in vats/settlement/tests/settlement/gate.rs, which failed before the fix.
