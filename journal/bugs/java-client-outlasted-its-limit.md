# Java's shared threads stopped every client in a process

- **Found by:** the independent test of clients (clients/03, 04).
- **How it showed:** Calls neither ended nor timed out, after a client with no limit, or while callbacks waited for a lock.
- **Cause:** An endless deadline overflowed the order of the loop's queue. Replies were completed by a fixed pool, which callbacks could fill.
- **Fix:** Delays are capped at a century. A reply that a thread waits for skips the pool, which also doubles its threads while its queue is stuck.
- **Cost:** Up to 4,096 more threads while callbacks block.
- **Test:** ThreadsTest.java, both seen to fail without the fix.
