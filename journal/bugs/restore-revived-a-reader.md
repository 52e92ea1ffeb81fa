# A restore revived a revoked reader or desk, and a recall needed no mandate

- **How it showed:** A reader that was revoked after the backup read again. By reading, any escrow that had ever joined a ledger could have it confirm another's legs.
- **Cause:** Only mandates' and tellers' revocations were in the log. A recall was the one item that did not look at its mandate.
- **Fix:** Every object that a party gives out is logged by its fingerprint when it is revoked, and checked at each use. None works between a restore and the log's return.
  A restore reuses fingerprints, so a new object that may have one is logged too. A recall confirms only legs that its mandate could have made.
- **Tests:** `a_restore_revives_no_revoked_reader_or_desk_and_spoils_no_new_one`, `an_escrow_recalls_only_legs_that_its_mandate_allows`
