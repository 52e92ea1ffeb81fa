# `key switch` was refused for good, though every copy had saved the key
- **Found by:** the witness's `trade chores`, in 5 of about 12 runs.
- **How it showed:** "copy 4 has not saved the next key", for as long as it was tried, while the leader listed that key for copy 4.
- **Cause:** each notice from another copy was heard in a task of its own, on one of four threads. A copy sends one as it learns of a key and one as it has saved it. The older could be heard last, and none is sent twice.
- **Fix:** one task hears them in order.
- **Test:** `notices_are_heard_in_the_order_that_they_came` in crates/node/src/keeper.rs. That trade then held in 12 of 12 runs.
- **Cost:** None.
