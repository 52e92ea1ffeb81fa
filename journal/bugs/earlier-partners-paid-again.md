# A ledger or an arbiter from before 0.6 paid an ID again
- **Found by:** a review of the change that gave IDs to the payer's ledger, and `mixed-versions.toml`.
- **How it showed:** A payer's ledger of 0.5 let a second escrow pay an ID. An arbiter that was not upgraded paid a new one's
  deal. An escrow of 0.5 used up the ID of a try that it had told its client to repeat. A timeout at a ledger of 0.5 gave an error in place of a refund.
- **Cause:** Modules of 0.5 and 0.6 were let mix in any order, so each promise held only if every partner happened to be new.
- **Fix:** An escrow settles only with ledgers of 0.6. A release by an escrow of 0.5 gives its key back. The payer's ledger notes a
  deal whose ID has the old arbiters' form, and lets only one of the two forms have that name.
- **Test:** the last three in vats/settlement/tests/settlement/left_by_0_5.rs, and
  `an_escrow_that_is_upgraded_before_a_ledger_refuses_its_settlements_until_that_follows` in upgrade.rs.
- **Cost:** Every ledger must be upgraded before its escrow. A client's own deal called `NAME-` and 16 hex digits bars an arbiter's deal `NAME` from that account.
