# A refund said `timed_out` before the timeout
- **Found by:** the independent test of clients' records, and then by reading every place that gives that code.
- **How it showed:** After a reboot of a few seconds, 129 to 258 items of a file with an hour were refunded for good. A deal with an hour was also `timed_out` once a ledger's hook had been silent for a minute.
- **Cause:** [An earlier fix](file-item-committed-after-its-timeout.md) refunded each item that *may* be late, and after a reboot that is every open one. Its note blamed a wrong wall clock, but none was read. The escrow also passed on a ledger's `timed_out`, which is by another span.
- **Fix:** Only `now > due` on the steady clock gives that code. An item that may be late never commits. If the wall clock shows time left, it is dropped and the file tries it again. Otherwise it stays on hold until the steady clock has its timeout. A ledger's `timed_out` becomes `screened`.
- **Not chosen:** To repeat every such item pays one with 5 s after 16 s, as before the earlier fix. To refund by the wall clock is early whenever that is ahead. To list it as refused leaves a payroll unfinished until someone sends it again.
- **Cost:** After an outage longer than the timeout, the items that were open keep their holds for what the steady clock has left of it.
- **Tests:** the last three in vats/settlement/tests/settlement/late.rs, each seen to fail without the fix.
