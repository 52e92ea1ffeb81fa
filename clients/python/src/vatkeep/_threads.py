"""Background threads that a finalizer can start."""

import _thread
import sys
from collections.abc import Callable
from contextlib import suppress


def start(work: Callable[..., None], *args: object) -> int | None:
    """Gives the thread's ID, or `None` if Python starts no more, as at its exit.

    `Thread.start` would wait for the thread, where a finalizer may be waiting for a lock of the caller's.
    """
    if not sys.is_finalizing():
        with suppress(RuntimeError):
            return _thread.start_new_thread(work, args)
    return None
