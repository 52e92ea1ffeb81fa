"""First tries of many calls over one stream. It never retries, so it only has to know who has a result.

A silent stream is pinged. If that is answered, its open calls wait for something else, such as a bank that is
away, and give their places to the calls behind them.
"""

import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPException
from typing import Any

from ._transport import _Link
from ._values import loads

_MOST_OPEN = 2048
# Nothing is read while so much is written, and any connection has room for it.
PORTION_BYTES = 32 << 10
_PORTION_CALLS = 128
# A stream has the client's time limit to open or to answer a ping, but within these.
_LEAST_SILENCE_S, _MOST_SILENCE_S = 1.0, 3.0
# No list has so many calls.
_PING_ID = 1 << 53


class _Failed(Exception):
    """Unlike an error of the caller's own iterator, it is not passed on."""


class _Stream:
    def __init__(self, link: _Link, timeout_s: float) -> None:
        self._link = link
        self._silence_s = min(max(timeout_s, _LEAST_SILENCE_S), _MOST_SILENCE_S)
        self._buffer = bytearray(64 << 10)
        self._lines: deque[bytes] = deque()
        self._unended = b""
        self._is_pinged = False

    def open(self) -> None:
        with suppress(OSError, HTTPException):
            self._link.ask_for_stream(self._silence_s)
            if self._read_line(self._silence_s).startswith(b"HTTP/1.1 101"):
                while self._read_line(self._silence_s).strip():
                    pass
                return
        raise _Failed

    def send(self, lines: bytes) -> None:
        try:
            self._link.sock.settimeout(self._silence_s)
            self._link.sock.sendall(lines)
        except OSError as error:
            raise _Failed from error

    def read(self) -> Any:
        """The next answer, which may be a ping's."""
        try:
            answer = loads(self._read_or_ping())
            self._is_pinged &= answer["id"] != _PING_ID
        except (OSError, KeyError, TypeError, ValueError, RecursionError) as error:
            raise _Failed from error
        return answer

    def _read_or_ping(self) -> bytes:
        if not self._is_pinged:
            try:
                return self._read_line(self._silence_s / 3)
            except TimeoutError:
                self.send(b'{"id":%d,"op":"ping"}\n' % _PING_ID)
                self._is_pinged = True
        return self._read_line(self._silence_s)

    def _read_line(self, silence_s: float) -> bytes:
        """A socket's file would not do, since it cannot be read after a timeout."""
        while not self._lines:
            self._link.sock.settimeout(silence_s)
            if not (length := self._link.sock.recv_into(self._buffer)):
                raise _Failed
            *lines, self._unended = (self._unended + self._buffer[:length]).split(b"\n")
            self._lines.extend(lines)
        return self._lines.popleft()


@dataclass
class Tried:
    """The calls that got no result."""

    # Those to repeat, with whether each may have run. Any that were seen to wait come last.
    failed: dict[int, bool] = field(default_factory=dict)
    # Those that have waited for their whole time limit.
    overdue: list[int] = field(default_factory=list)
    # Whether any had an outcome, or was seen to wait.
    was_served: bool = False


def try_all(link: _Link, lines: Iterator[tuple[int, bytes]], results: list[Any], timeout_s: float) -> Tried:
    """Sends numbered lines, and keeps each result at its number.

    It takes no more lines once a call has been turned away, or the stream has failed.
    """
    tried = Tried()
    # Each open call is in one of these, with the time when it was sent.
    recent: dict[int, float] = {}
    waiting: dict[int, float] = {}

    def portion() -> bytes:
        numbers, taken = [], bytearray()
        for number, line in lines:
            numbers.append(number)
            taken += line
            if len(numbers) == _PORTION_CALLS or len(taken) >= PORTION_BYTES:
                break
        recent.update(dict.fromkeys(numbers, time.monotonic()))
        return bytes(taken)

    def end(number: int) -> bool:
        return recent.pop(number, None) is not None or waiting.pop(number, None) is not None

    # These are given back even if no stream can be opened.
    unsent = portion()
    if not unsent:
        return tried
    stream, has_sent, may_send = _Stream(link, timeout_s), False, True
    with suppress(_Failed):
        stream.open()
        has_sent = True
        stream.send(unsent)
        while True:
            while may_send and len(recent) <= _MOST_OPEN - _PORTION_CALLS:
                stream.send(unsent := portion())
                may_send = bool(unsent)
            if not recent and not waiting:
                break
            match stream.read():
                case {"id": int(number), "result": result} if end(number):
                    results[number], tried.was_served = result, True
                case {"id": int(number), "error": {"retry": bool(retry)} as error} if end(number):
                    may_send &= not retry
                    tried.failed[number] = error.get("effect") != "did_not_run"
                case {"id": int(number), "done": True} if number == _PING_ID:
                    waiting |= recent
                    recent.clear()
                    tried.was_served = True
                    if not may_send and time.monotonic() - max(waiting.values()) >= timeout_s:
                        tried.overdue = list(waiting)
                        return tried
                case _:
                    break
    tried.failed |= dict.fromkeys([*recent, *waiting], has_sent)
    return tried
