"""The one thread that enters OpenSSL, so that no forked child inherits one of its locks, held.

A fork waits for the step that is under way. The thread never ends, since OpenSSL then takes a lock too, after
Python has let go of the thread.
"""

import os
import sys
import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import TypeVar

from . import _threads

T = TypeVar("T")


def run(step: Callable[..., T], *args: object) -> T:
    if not _WORKERS and (worker := _threads.start(_work)):
        _WORKERS.add(worker)
    # A finalizer may run on that thread itself, while a fork holds it up, or after Python has stopped it.
    here = threading.get_ident()
    if not _WORKERS or here in _WORKERS or here in _FORKING or sys.is_finalizing():
        return step(*args)
    results: list[T] = []
    errors: list[Exception] = []
    ended: SimpleQueue[None] = SimpleQueue()

    def job() -> None:
        try:
            with _NO_FORK:
                results.append(step(*args))
        except Exception as error:
            errors.append(error)
        ended.put(None)

    _jobs.put(job)
    ended.get()
    if errors:
        # If this frame kept it, that cycle would keep every caller's variables.
        raise errors.pop()
    return results.pop()


def _work() -> None:
    _WORKERS.add(threading.get_ident())
    while True:
        _jobs.get()()


def _begin_fork() -> None:
    _FORKING.add(threading.get_ident())
    _NO_FORK.acquire()


def _end_fork() -> None:
    _NO_FORK.release()
    _FORKING.discard(threading.get_ident())


def _begin_child() -> None:
    global _jobs
    _jobs = SimpleQueue()
    _WORKERS.clear()
    _NO_FORK.release()
    _FORKING.clear()


_jobs: "SimpleQueue[Callable[[], None]]" = SimpleQueue()
_WORKERS: set[int] = set()
_FORKING: set[int] = set()
_NO_FORK = threading.RLock()
if sys.platform != "win32":
    os.register_at_fork(before=_begin_fork, after_in_parent=_end_fork, after_in_child=_begin_child)
