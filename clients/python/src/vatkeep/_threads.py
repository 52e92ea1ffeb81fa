"""Background threads that a finalizer can start, and state that a forked process must not inherit."""

import _thread
import os
import sys
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Generic, TypeVar

T = TypeVar("T")


def _will_be_forked_in_c() -> bool:
    """uWSGI loads a program and then forks it, without telling Python.

    If a thread was waiting to run just then, each worker hands it the interpreter's lock, and hangs.
    """
    with suppress(AttributeError):
        uwsgi = sys.modules.get("uwsgi")
        return uwsgi is not None and not uwsgi.worker_id() and not uwsgi.mule_id()
    return False


class Threading:
    """Threads and their locks, as they are at one moment.

    Gevent and eventlet swap all of these for greenlets' own, at any time. A greenlet that waits for a real
    thread's lock stops all the others, so the two kinds must not be mixed.
    """

    def __init__(self) -> None:
        self._start_new_thread = _thread.start_new_thread
        self.new_lock = _thread.allocate_lock
        self.current = _thread.get_ident

    def start(self, work: Callable[..., None], *args: object) -> int | None:
        """Gives the thread's ID, or `None` if none may start, as at Python's exit.

        `Thread.start` would wait for the thread, where a finalizer may be waiting for a lock of the caller's.
        """
        if not (sys.is_finalizing() or _will_be_forked_in_c()):
            with suppress(RuntimeError):
                return self._start_new_thread(work, args)
        return None


def start(work: Callable[..., None], *args: object) -> int | None:
    return Threading().start(work, *args)


def for_each(work: Callable[[T], None], items: Iterable[T], at_once: int) -> None:
    """Works through the items side by side. The caller takes part, so this ends even if no thread starts."""
    threading, left = Threading(), deque(items)
    errors: list[BaseException] = []

    def work_through() -> None:
        while True:
            try:
                item = left.popleft()
            except IndexError:
                return
            work(item)

    def help_until_done(done: _thread.LockType) -> None:
        try:
            work_through()
        except BaseException as error:
            errors.append(error)
            left.clear()
        finally:
            done.release()

    ends = []
    try:
        for _ in range(min(at_once, len(left)) - 1):
            done = threading.new_lock()
            done.acquire()
            if threading.start(help_until_done, done) is not None:
                ends.append(done)
        work_through()
    finally:
        left.clear()
    for done in ends:
        done.acquire()
    if errors:
        raise errors[0]


class PerProcess(Generic[T]):
    """A value that each process makes for itself. A fork in C, such as uWSGI's, runs no hook of Python's."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values: dict[int, T] = {}

    def get(self) -> T:
        process = os.getpid()
        if process not in self._values:
            self._values.setdefault(process, self._make())
            # A descendant may be given an ancestor's number.
            for ancestor in self._values.keys() - {process}:
                self._values.pop(ancestor, None)
        return self._values[process]
