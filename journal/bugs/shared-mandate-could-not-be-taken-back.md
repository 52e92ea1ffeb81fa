# A mandate could not be taken back from one escrow
- **Found by:** case operator/07.
- **How it showed:** A hub that had left the network file could still fetch the hubs' mandate, and debit every account.
- **Cause:** `share_mandate` only added.
- **Fix:** `confine_mandate` gives the whole list. Every use of a mandate by an escrow is checked against it in one function, so neither a connection nor a reference that was fetched earlier outlasts it. Taking out only the right to fetch would have left both.
- **Test:** `a_members_own_vat_changes_and_learns_only_what_its_mandate_allows` in vats/settlement/tests/settlement/ledger_rules.rs, and `a_confined_mandate_stays_so_through_a_restore_which_gives_back_what_was_paid_before`.
- **Cost:** One look-up for each message with reserves, and two if the mandate is confined. With the ledger's other new maps, a lone swap takes 5,400 more fuel (2.0 %), and one among 50 takes 600 more (0.8 %). A new act in the log, which earlier ledgers cannot read.
