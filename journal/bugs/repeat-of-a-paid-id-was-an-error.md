# The repeat of a paid ID was told that it did not run
- **Found by:** the independent test of money and the check of its leads (cases money/08 and leads/14; row 1.13).
- **How it showed:** After a teller was revoked, a ledger disconnected or a `when` settled at another kernel, the same
  request got an error with no status.
- **Cause:** The legs were routed before the ID was looked up, and a promise that is passed again after it has settled has
  another fingerprint.
- **Fix:** The ID is looked up first. Ledgers are compared only where a leg still names one, in any order of legs, and two
  `when`s differ only if one is open. Every refusal of a known ID has the status as its data.
- **Test:** `a_known_id_gets_its_status_before_anything_else_is_judged` in vats/settlement/tests/settlement/settling.rs;
  `a_settlement_may_be_repeated_from_another_kernel_after_its_condition_has_settled` in
  vats/settlement/tests/settlement/waiting.rs.
- **Cost:** A repeat with another open `when` may take 2 s to be refused. One with another settled `when` gets the status.
