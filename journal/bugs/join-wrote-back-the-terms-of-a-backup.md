# `join` wrote back the terms that a backup had
- **Found by:** an independent test of the operator's tools, which paused `join` between two reads.
- **How it showed:** A bank narrowed its mandate after a backup, and was restored. `join --hubs` then gave the hubs the earlier terms, and exited with 0.
- **Cause:** It read `mandates`, which a recovering ledger answers from its backup, before `escrows`, which fails until the ledger has its log. The log came between the two.
- **Fix:** It reads them in the other order.
- **Test:** None in CI, since the gap is a millisecond and only a traced process can be paused in it. That script failed before the fix and passes with it.
- **Cost:** None.
