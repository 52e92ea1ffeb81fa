# A promise that held itself was unrolled for ever

- **Found by:** simulator seed 1365 with one copy, at `510e1094`.
- **How it showed:** a minute after the last crank, three kernels still sent each other `Open`, `Resolve` and `Drop`, and their tables grew without bound. A value that held its promise twice doubled at each turn.
- **Cause:** the answer to an `Open` resolves a result, and only the values of *passed* promises counted as nested. So a dormant promise in that answer was relayed at once, which roused it and sent the
  next `Open`. That ends unless the promise's value comes from a far copy of itself, which its home normally recognises. After a boot it does not, since a promise's name lasts for one boot.
- **A wrong guess:** that cycle traces were swamping a kernel with tiny checkpoints. A count of the entries by kind had none.
- **Fix:** between kernels of version 3, a dormant promise stays dormant in any outcome. So only a program or a client causes an `Open`, and each goes back along one finite chain.
- **Not chosen:** to mark an `Open`'s answer apart from a call's. A listener would have to store that.
- **Test:** `a_result_that_holds_a_far_copy_of_itself_is_not_unrolled_for_ever` in lab/sim/tests/scenarios/dormant.rs.
- **Cost:** a dormant promise that a vat returns inside a value is fetched when its receiver first wants it, and not when it is returned.
