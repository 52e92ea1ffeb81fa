# Python's lists forgot their first try, and could not run everywhere

**Found by** an independent test, before the lists were released.

- `pay_all` gave `Refused` for 20 payments that were then made. A proxy had stalled their stream, and each repeat met a full disk. The repeat began with no doubt, though the first try had had no answer. The stream now says which tries may have run, and a repeat begins from that.
- It raised `RuntimeError` once the main thread had ended, and lost every answer. Under eventlet two lists stopped the process. `ThreadPoolExecutor` takes no work then, and makes a real lock as it loads. The repeats now run on the library's own threads, and the caller takes part.

**Tests.** `test_a_call_whose_first_try_may_have_run_is_never_called_refused` and `test_a_list_gives_its_answers_after_the_main_thread_has_ended`. The hang under eventlet has no test, since that package is no dependency; its script no longer shows it.

**Cost.** None that was measured.
