# One payment stopped a Java core's feed for good
- **Found by:** cases clients/02 and clients/03.
- **How it showed:** After a payment from account 2^63, or a settlement whose reference feigned such a deadline, each `Core.follow` was `BadResult`. TypeScript gave a `bigint` where its type said `number`.
- **Cause:** Another party chooses both numbers, and they have 64 unsigned bits.
- **Fix:** A core's rows have a `BigInteger` account. A deadline past what the library's type holds is given as the last that it does, since both mean never. A wider type would have burdened every caller.
- **Test:** `clients/scenarios/test_feeds.py` compares each library's typed rows with the plain ones.
- **Cost:** Java programs that read a core's `account` need `longValueExact()`.
