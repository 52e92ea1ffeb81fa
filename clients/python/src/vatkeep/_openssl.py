"""The one thread that enters OpenSSL, so that no forked child inherits one of its locks, held.

A fork waits for the step that is under way. The thread never ends, since OpenSSL then takes a lock too, after
Python has let go of the thread.
"""

import os
import sys
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from ._threads import PerProcess, Threading

T = TypeVar("T")


class _Worker:
    def __init__(self) -> None:
        self.threading = Threading()
        self.no_fork = threading.RLock()
        self._jobs: deque[Callable[[], None]] = deque()
        # Free while there may be jobs.
        self._idle = self.threading.new_lock()
        self._own: set[int] = set()
        self._forking: set[int] = set()

    def can_be_awaited(self) -> bool:
        if not self._own and (thread := self.threading.start(self._work)):
            self._own.add(thread)
        # A finalizer may run on that thread itself, while a fork holds it up, or after Python has stopped it.
        here = self.threading.current()
        return bool(self._own) and not (here in self._own or here in self._forking or sys.is_finalizing())

    def give(self, job: Callable[[], None]) -> None:
        self._jobs.append(job)
        with suppress(RuntimeError):
            self._idle.release()

    def _work(self) -> None:
        self._own.add(self.threading.current())
        while self._idle.acquire():
            with suppress(IndexError):
                while True:
                    self._jobs.popleft()()

    def begin_fork(self) -> None:
        self._forking.add(self.threading.current())
        self.no_fork.acquire()

    def end_fork(self) -> None:
        self.no_fork.release()
        self._forking.discard(self.threading.current())


def run(step: Callable[..., T], *args: object) -> T:
    worker = _WORKER.get()
    if not worker.can_be_awaited():
        return step(*args)
    results: list[T] = []
    errors: list[Exception] = []
    running = worker.threading.new_lock()
    running.acquire()

    def job() -> None:
        try:
            with worker.no_fork:
                results.append(step(*args))
        except Exception as error:
            errors.append(error)
        running.release()

    worker.give(job)
    running.acquire()
    if errors:
        # If this frame kept it, that cycle would keep every caller's variables.
        raise errors.pop()
    return results.pop()


_WORKER = PerProcess(_Worker)
if sys.platform != "win32":
    os.register_at_fork(
        before=lambda: _WORKER.get().begin_fork(), after_in_parent=lambda: _WORKER.get().end_fork()
    )
