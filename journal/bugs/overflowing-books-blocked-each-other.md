# Two books that each overflowed an account blocked each other (S8)
- **Found by:** reading, in the case limits.
- **How it showed:** A restored ledger stayed closed, if one escrow had paid 2^63 into an account since the backup and another as much out of it.
- **Cause:** A page that overflowed failed as a whole, and each book began with such a page.
- **Fix:** The ledger passes over an entry that has no room, and takes the rest. It then refuses to close that book, so the escrow sends it again. Of an account's remaining entries one always fits, since their sum did.
- **Not covered:** Entries that each overflow one of several accounts could in theory still block each other. To carry the excess beside the balance would cure that, but a ledger that is opened without an escrow would then show a false one.
- **Test:** `books_are_taken_in_any_order_however_large_their_amounts`, which takes the expected failure's place.
- **Cost:** One more read of each entry's accounts, which are in memory. Each further pass of a book waits 3 s.
