# Returns and requests could be paid twice

Found by a second reading, on real kernels, before the bank vat was released. The first four have a test in `vats/payments`, which failed before its fix.

| What happened | Cause | Fix |
|---|---|---|
| 10,000 was returned of 5,000. Part 1 was refunded and part 2 paid. The bank and the hub were restored together, and part 1 then committed. | Part 2 relied on a refund, which is lost if the only two parties that know of it are. The tests' refunds had all reached a third. | A refund is noted in the log before a later part relies on it. Every paid part is counted, and not only earlier ones. |
| A paid request was opened again at another account, and paid at a spare hub | The payee's bank was restored, the payer's had pruned, and the alias had moved. An ID is used up only for one account. | Both banks keep a request's ID for ever, and get it back from their statements. |
| Two requests with one ID reached two payers | It was stored only once the payer's bank had answered | It is stored first. |
| A repeat of a paid order said `no_alias`, or `refused` | Its record was lost and its alias had changed, and no one looked in the statement | A final refusal is checked against the statement, and becomes `paid_before`. |
| By reading: a payroll paid a row again when another for that payee was put above it | Such rows were told apart by their order | A payee has one row. To tell them apart by reference would pay twice when a reference is corrected. |
