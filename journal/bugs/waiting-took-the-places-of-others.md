# What only waited kept others waiting, or kernels busy
- **Found by:** a user's tests of payrolls and queues.
- **How it showed:** With one bank down, none of a payroll's 300 rows to another was paid in 30 s. And 6,000 accounts that waited for one mandate's limit took 0.54 cores and wrote 9.5 MB a second.
- **Cause:** All banks shared a payroll's 256 places, which the absent one's rows came to hold. Each account offered its payment every 6.4 s, since nothing says when a limit has room.
- **Fix:** Each bank has a share of the places, by its rows. Of the accounts that wait to pay one ledger, only the one with the least amount keeps trying, and each that ceases to wait wakes two more (`bank/limits.rs`). The same tests now give 0.5 s, and 0.01 cores with no writes.
- **Cost:** A payroll that is short of funds pays some rows at every bank, and not its first rows. A split ledger has several limits under one name, so an account may wait up to ten minutes after its own has room, though for no more than half the time to its deadline.
- **Left:** One account's queue is still paid one at a time, at about 80 a second. Several offers at once could pass each other at the payee's limit, which the payer's ledger cannot prevent.
- **Test:** `accounts_that_wait_for_one_limit_share_their_tries_and_are_paid_as_it_has_room` in vats/payments/tests/payments/queues.rs, and the end of the test in crates/cli/tests/commands/banks.rs.
