# Two payments had one webhook key

- **Found by:** the independent test of suspicions (suspicions/10).
- **How it showed:** Two escrows each called another ledger `own`. Equal fees from both had one `key`, so the receiver booked one. Equal rows of two ledgers, escrows or banks did too.
- **Cause:** A key named a payer by its escrow's private name, and did not name the vat that showed the row.
- **Fix:** Each reader gives its vat's address as `source`, and every key has that. A line has `escrow_address`, which with the name tells a credit's payer. The payee's ledger is never told the payer's address.
- **Cost:** Keys change once, when a vat is upgraded. A credit that every party lost, and that is paid again through another escrow, has a new key. Each page takes one more read.
- **Test:** `no_two_events_share_a_key_whatever_their_escrows_call_their_ledgers` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
