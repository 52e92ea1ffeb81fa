# A call from a Python finalizer hung for good
- **Found by:** the independent test of the tools and clients (tools/05 and 06).
- **How it showed:** Under TLS, every thread's calls stopped. At the exit, the program never ended.
- **Cause:** The finalizer ran while its thread held a lock that the thread of TLS needed. A failed step's error kept its callers' variables in a cycle, which left their finalizers to the collector. At the exit, a call waited for a new thread that Python never ran.
- **Fix:** A step is handed over with no lock, and leaves no cycle. Nothing waits for a thread to start, and a call goes on without those that cannot. At the exit it takes a new lock, since a stopped thread may have the old one.
- **Cost:** The library's threads are not in `threading.enumerate()`. A finalizer that runs within the library still holds up other threads until its call ends.
- **Test:** clients/python/tests/test_finalizers.py. Each was seen to fail without the fix.
