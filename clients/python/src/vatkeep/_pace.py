"""Keeps the threads of one client from adding to a kernel's overload.

No lock is shared here, since a finalizer may call at any point. A race costs at most one try too many.
"""

import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

# A try is late once it has taken this much longer than its own wait and the fastest answer.
_LATE_S = 0.25
_LOOK_S = 0.02
_PING_S = 3.0
# If no call ends, the refused ones are tried one in this long.
_TRICKLE_S = 0.005


class _Mark(NamedTuple):
    thread: int
    began: float
    late_at: float
    # Its thread has stopped if it has not tried again by then.
    void_at: float


class Holding:
    """One try at a time is the mark. While it is late, other threads' requests are held.

    Its own thread goes on trying. If that gives up, one of the others pings in its place.
    """

    def __init__(self) -> None:
        self._mark: _Mark | None = None
        self._fastest_s: float | None = None

    def await_turn(self, deadline: float, ping: Callable[[float], object]) -> bool:
        """Returns false if the request was still held at `deadline`. `ping` takes a time limit."""
        thread = threading.get_ident()
        while (mark := self._mark) and (now := time.monotonic()) > mark.late_at:
            is_void = now >= mark.void_at
            if mark.thread == thread and not is_void:
                break
            if now >= deadline:
                return False
            if not is_void:
                time.sleep(min(_LOOK_S, deadline - now))
                continue
            allowed_s = min(_PING_S, deadline - now)
            self._mark = mark._replace(thread=thread, void_at=now + allowed_s)
            ping(allowed_s)
            # However it ended in time, the silence is over.
            if time.monotonic() < now + allowed_s:
                self._mark = None
        return True

    def time_try(self, began: float, wait_s: float, allowed_s: float) -> None:
        """A kernel that is not behind answers this try within `wait_s`."""
        mark, thread, void_at = self._mark, threading.get_ident(), began + allowed_s + 2 * _LATE_S
        if mark is None:
            self._mark = _Mark(thread, began, began + wait_s + (self._fastest_s or 0) + _LATE_S, void_at)
        elif mark.thread == thread or began >= mark.void_at:
            self._mark = mark._replace(thread=thread, void_at=void_at)

    def note_answer(self, began: float) -> None:
        took_s = time.monotonic() - began
        self._fastest_s = min(took_s, self._fastest_s or took_s)
        # If a later try has passed the mark, only its own connection is at fault.
        if (mark := self._mark) and began >= mark.began:
            self._mark = None

    def note_break(self, began: float) -> None:
        """A try ended with no answer of the kernel's. If that came in time, nothing shows it to be behind."""
        is_in_time = time.monotonic() - began <= (self._fastest_s or 0) + _LATE_S
        if is_in_time and (mark := self._mark) and mark.thread == threading.get_ident():
            self._mark = None

    def note_end(self) -> None:
        if (mark := self._mark) and mark.thread == threading.get_ident():
            self._mark = mark._replace(void_at=0)


class Room:
    """The calls that the kernel had no room for.

    Each waits for another of the client's calls to end, which is the sign of room. So retries come no faster
    than answers do, plus a trickle.
    """

    def __init__(self) -> None:
        self._waiting: deque[threading.Lock] = deque()

    def wait(self, most_s: float) -> None:
        turn = threading.Lock()
        turn.acquire()
        self._waiting.append(turn)
        if not turn.acquire(timeout=max(0.0, min(most_s, _TRICKLE_S * len(self._waiting)))):
            # It was admitted just now, or the queue changed. A turn that stays wastes one admission.
            with suppress(ValueError, IndexError):
                self._waiting.remove(turn)

    def admit(self) -> None:
        with suppress(IndexError):
            self._waiting.popleft().release()
