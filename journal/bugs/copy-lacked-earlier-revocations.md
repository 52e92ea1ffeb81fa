# A restore at a copy that had missed a revocation revived the URL
- **Found by:** the independent test of operators' tools.
- **How it showed:** The copy had been added since, or 0.6 had made the revocation.
- **Cause:** Only copies that ran 0.7 at the time wrote `urls.revoked`.
- **Fix:** `copies prepare` passes the file on, and each copy reads the others' every 5 s. A copy that first leads adds the revocations that the record of actions has.
- **Cost:** A handshake with each other copy every 5 s, and one reading of the record.
- **Test:** `a_revocation_is_listed_at_a_copy_that_was_away_and_where_only_the_record_had_it` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix.
