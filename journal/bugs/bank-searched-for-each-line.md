# A bank searched its shelf for each line, and stopped for good
- **Found by:** Cases banks/01, banks/03 and banks/04.
- **Showed as:** `Bank.work` trapped on `crank_bytes`, on the same page for ever. It took a few thousand repeats, a backup under load, or a clock that stepped back by a second.
- **Cause:** A search of [the shelf](../shelves.md) reads about 40 KiB, and a page has up to 4,000 lines. Ending a pending order searched for the line that was in hand. A line with an earlier time searched for any later line of its account.
- **Fix:** Taking a line searches nothing. A line that is dated before the latest of the whole bank begins a run, whether or not its own account has a later one. The follower also takes a page in slices, and a crank reads each bucket, page and lot once.
- **Cost:** Each account that is paid while the clock is behind keeps two more rows, and its later lines each update one of them.
- **Tests:** `bank_sizes::nothing_traps_in_a_mix_of_every_operation`, and `bounds.rs`.
