# A known ID was compared, or given a `when`, before its sender was checked
- **Found by:** case money/08, and a lead from reading.
- **How it showed:** After the escrow's restore, a buyer repeated a funded deal with a failed `when` of its own, and got its money back. A client whose tellers only credit could confirm a guess of another's legs by repeating the ID.
- **Cause:** A deal's secret and a teller's scope were checked only for a new ID. A lost `when` was also taken from any payer, even if the deal named a vat for that.
- **Fix:** A known ID needs the secret too, or the very promise that its deal waits for, which is all that a restored arbiter has. Legs are compared only if their tellers may debit them, or could before they were revoked. A deal with a `when_from` takes a repeat's `when` only with the secret, or through the root.
- **Test:** `no_member_or_client_changes_or_learns_what_is_not_its_own`, in `escrow_rules.rs`. It plays each seed with a right and a wrong guess, and the answers must be equal.
- **Cost:** A row for each revoked teller that had a scope. One that was revoked before 0.8 has none, and can still confirm a guess.
