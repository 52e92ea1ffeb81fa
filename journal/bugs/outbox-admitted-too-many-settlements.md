# An outbox admitted more settlements than could be finished in time, or at all
- **Found by:** the independent tests of scale and of the record (cases scale/01, scale/06, scale/09 and record/03; row 3.3).
- **How it showed:** a full backlog took 171 s at one peer and 559 s at 300. Receipts were dropped, and behind a long cut the releases were retried without end.
- **Cause:** the limit counted a reserve as one entry, though its answer sets off five more and two cranks. The overdraft for finishing was a fifth of the limit.
- **Fix:** a crank that waits adds up to 10 entries to its outboxes' count, by its fuel, and three times that where several peers have backlogs. Only new
  work is refused for this, so what was taken has most of the outbox to finish in. The default limit is 6.1 million plain calls again. Counting every
  awaited call alike was rejected: plain calls are awaited too. Fuel is only a forecast: a call that is cheap to begin and costly to end still counts as one.
  At one peer, 510,000 settlements were admitted and ended in 39 s. Over 100 peers a factor of two admitted 297,000, which took 65 s on a very busy
  machine. With the factor of three, 225,000 took 43 s at a load of 18 to 29, and 211,000 took 85 s at a load of 100.
- **Test:** `costly_calls_are_admitted_only_as_far_as_they_can_be_finished_and_plain_ones_to_the_limit` in lab/sim/tests/scenarios/backlogs.rs.
- **Cost:** about 500,000 settlements fit behind one cut link, where 2.5 million did, and about 200,000 behind many. Raising `kernel_outbox_entries` raises both.
