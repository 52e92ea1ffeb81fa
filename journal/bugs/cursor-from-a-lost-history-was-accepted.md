# A back office's database silently differed from the statement
- **Found by:** the independent tests of clients and of money, and the check of leads (cases clients/01, clients/13,
  money/12, and leads/10, 11 and 12; row 2.2).
- **How it showed:** A cursor from a lost history was accepted after a prune, or refused with too high a `last_shared`.
  `feed.py --once` stopped with rows left.
- **Cause:** A restore with no new incarnation was told only by rows' times. The program took a short page for the last.
- **Fix:** Cursors name histories by their marks alone. Where those cannot tell, the refusal says that the parting is
  unknown. `prune` checks a cursor as `follow` does, and pages say whether there is `more`.
- **Test:** `histories_are_told_apart_whatever_was_pruned_and_with_no_new_incarnation` in
  vats/settlement/tests/settlement/back_office.rs.
- **Cost:** A bare number is no cursor after a restore. `prune` refuses a cursor that is behind what has been pruned.
