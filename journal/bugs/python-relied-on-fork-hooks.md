# Python workers under uWSGI got each other's outcomes

- **Found by:** an independent test of assumptions (assumptions/01, 03 and 05).
- **How it showed:** `settle` gave another payment's outcome. Under TLS, calls hung in uWSGI and in gevent.
- **Cause:** The library assumed that the process stays as it was at import. A fork in C runs no hook, so workers shared an idle socket, and waited for the parent's OpenSSL thread.
  Gevent swaps threads and sockets after the import, so a greenlet was awaited through a real thread's queue.
- **Fix:** Connections and that thread belong to one process ID, which is compared at each use. A thread and its locks are taken from `_thread` at the same moment, and TLS wraps the socket that it is given.
- **Also found:** Under gevent, a wait on a TLS socket stopped every greenlet. A child that dropped a client shut down its parent's standbys.
- **Test:** clients/python/tests/test_servers.py. Five of its six failed without the fix.
