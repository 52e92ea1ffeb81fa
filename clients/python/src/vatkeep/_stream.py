"""First tries of many calls over one stream. It never retries, so it only has to know who has a result."""

from collections.abc import Iterator
from contextlib import closing, suppress
from http.client import HTTPException, parse_headers
from io import BufferedReader
from typing import Any

from ._transport import _Link
from ._values import loads

_MOST_OPEN = 2048
# Nothing is read while so much is written, and any connection has room for it.
PORTION_BYTES = 32 << 10
_PORTION_CALLS = 128
_SILENCE_S = 3.0


class _Failed(Exception):
    """Unlike an error of the caller's own iterator, it is not passed on."""


class _Stream:
    def __init__(self, link: _Link) -> None:
        self._link = link
        self._answers: BufferedReader | None = None

    def open(self) -> None:
        with suppress(OSError, HTTPException):
            self._link.ask_for_stream(_SILENCE_S)
            self._answers = answers = self._link.sock.makefile("rb")
            if answers.readline(1024).startswith(b"HTTP/1.1 101"):
                parse_headers(answers)
                return
        raise _Failed

    def send(self, lines: bytes) -> None:
        try:
            self._link.sock.sendall(lines)
        except OSError as error:
            raise _Failed from error

    def read(self) -> Any:
        try:
            return self._answers and loads(self._answers.readline())
        except (OSError, TypeError, ValueError, RecursionError) as error:
            raise _Failed from error

    def close(self) -> None:
        if self._answers:
            self._answers.close()


def try_all(link: _Link, lines: Iterator[tuple[int, bytes]], results: list[Any]) -> dict[int, bool]:
    """Sends numbered lines, and keeps each result at its number.

    Returns the numbers that got none, and whether each may have run.
    It takes no more lines once a call has been turned away, or the stream has failed.
    """
    unanswered: set[int] = set()
    failed: dict[int, bool] = {}

    def portion() -> bytes:
        taken = bytearray()
        for count, (number, line) in enumerate(lines, 1):
            unanswered.add(number)
            taken += line
            if count == _PORTION_CALLS or len(taken) >= PORTION_BYTES:
                break
        return bytes(taken)

    # These are given back even if no stream can be opened.
    unsent = portion()
    if not unsent:
        return {}
    has_sent = False
    with closing(_Stream(link)) as stream, suppress(_Failed):
        stream.open()
        has_sent = True
        stream.send(unsent)
        may_send = True
        while unanswered:
            while may_send and len(unanswered) <= _MOST_OPEN - _PORTION_CALLS:
                stream.send(unsent := portion())
                may_send = bool(unsent)
            match stream.read():
                case {"id": int(number), "result": result} if number in unanswered:
                    results[number] = result
                case {"id": int(number), "error": {"retry": bool(retry)} as error} if number in unanswered:
                    may_send &= not retry
                    failed[number] = error.get("effect") != "did_not_run"
                case _:
                    break
            unanswered.remove(number)
    return failed | dict.fromkeys(unanswered, has_sent)
