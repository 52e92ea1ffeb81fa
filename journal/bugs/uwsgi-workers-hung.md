# Workers of uWSGI hung if the program had made a call as it loaded
- **Found by:** an earlier test (W35).
- **How it showed:** No worker ever answered.
- **Cause:** uWSGI forks without telling Python. A thread of the library was waiting for the interpreter's lock, so each worker handed that to a thread which it lacked.
- **Fix:** The library starts no thread in a process of uWSGI that is neither a worker nor a mule. It already worked without them, for Python's exit.
- **Test:** `test_no_thread_of_the_library_waits_to_run_as_uwsgi_forks` in clients/python/tests/test_servers.py, which stands in for the module `uwsgi`. Under uWSGI 2.0.30 itself, both workers hung before the fix and answered after it.
- **Cost:** A call that is made there has no standbys, so it leaves a paused leader only when its try runs out. Another server that forks in C without Python's hooks is not recognised.
