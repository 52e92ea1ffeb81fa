"""When each key was first tried, so that a kernel restored since does not take its repeat for a first try.

A key from `new_key` says when it was made, in any process. Of other keys a client knows only those that it
left in doubt.
"""

import re
import time
import uuid
from collections import OrderedDict
from typing import NamedTuple

_MOST_KEYS = 100_000
# A key that is younger was made for this call.
_NEW_S = 0.1
_DATED = re.compile("([0-9a-f]{12})7[0-9a-f]{19}")


def new_key() -> str:
    """A fresh idempotency key: a version 7 UUID with no hyphens. Keys sort as they were made."""
    return f"{time.time_ns() // 1_000_000:012x}7{uuid.uuid4().hex[13:]}"


class Restored(NamedTuple):
    """A kernel has lost the keys that were first used between these milliseconds since 1970."""

    from_ms: int
    at_ms: int


class Doubts:
    """The latest keys that callers chose, and whose calls were left in doubt. Times are monotonic."""

    def __init__(self) -> None:
        self._first_tries: OrderedDict[tuple[str, str], float] = OrderedDict()

    def first_try(self, token: str, key: str) -> float | None:
        dated = _DATED.fullmatch(key)
        if dated and (age_s := time.time() - int(dated[1], 16) / 1000) > _NEW_S:
            return time.monotonic() - age_s
        return self._first_tries.get((token, key))

    def note(self, token: str, key: str, first: float) -> None:
        self._first_tries.setdefault((token, key), first)
        if len(self._first_tries) > _MOST_KEYS:
            self._first_tries.popitem(last=False)
