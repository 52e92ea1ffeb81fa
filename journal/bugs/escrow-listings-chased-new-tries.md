# The escrow's listings chased the tries that began meanwhile
- **Found by:** case banks/13, and by reading for the others.
- **How it showed:** A busy hub's close counted over 100,000 pending, of which at most 20,200 ever were.
- **Cause:** `unfinished` had no end but the newest try. Nor had `unended`, `settlements`, the sweep of unbacked holds, or the abandoning of a ledger that is gone.
- **Fix:** The last three note the last try when they begin. The first two take it as `through`, since hubs of earlier releases need their cursors to stay numbers. A page of `unended` also passes over other ledgers' tries until its crank is spent, and not for only 100.
- **Test:** `a_listing_ends_with_the_tries_that_there_were_when_it_began`, in `escrow_sizes.rs`.
- **Cost:** A cursor of `settlements` is text. A number is still accepted.
