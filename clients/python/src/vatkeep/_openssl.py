"""The one thread that enters OpenSSL, so that no forked child inherits one of its locks, held.

A fork waits for the step that is under way. The thread never ends, since OpenSSL then takes a lock too, after
Python has let go of the thread.
"""

import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import cache
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")


def run(step: Callable[..., T], *args: object) -> T:
    # A finalizer may run on that thread itself, or after Python has stopped it.
    if sys.is_finalizing() or hasattr(_HERE, "is_worker"):
        return step(*args)
    outcome: Future[T] = Future()

    def job() -> None:
        try:
            with _NO_FORK:
                result = step(*args)
        except Exception as error:
            outcome.set_exception(error)
        else:
            outcome.set_result(result)

    with _NO_FORK:
        _jobs().put(job)
    return outcome.result()


@cache
def _jobs() -> "SimpleQueue[Callable[[], None]]":
    jobs: SimpleQueue[Callable[[], None]] = SimpleQueue()
    threading.Thread(target=_work, args=[jobs], daemon=True).start()
    return jobs


def _work(jobs: "SimpleQueue[Callable[[], None]]") -> None:
    _HERE.is_worker = True
    while True:
        jobs.get()()


_HERE = threading.local()
_NO_FORK = threading.RLock()
if sys.platform != "win32":
    os.register_at_fork(
        before=_NO_FORK.acquire, after_in_parent=_NO_FORK.release, after_in_child=_NO_FORK.release
    )
    os.register_at_fork(after_in_child=_jobs.cache_clear)
