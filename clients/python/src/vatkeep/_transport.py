"""One HTTP exchange with one of a kernel's copies, over pooled connections."""

import ssl
import threading
import time
from collections.abc import Sequence
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ._errors import Effect, Refused
from ._values import loads

_CONNECT_TIMEOUT_S = 1.0
# The gateway closes a connection that has been idle for 30 s.
_KEEP_IDLE_S = 20.0
_MAX_ADDRESSES = 16


class Address(NamedTuple):
    tls: bool
    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        url = urlsplit(text.strip() if "//" in text else f"http://{text.strip()}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError("a kernel's address is http://HOST:PORT or https://HOST:PORT")
        tls = url.scheme == "https"
        return cls(tls, url.hostname, url.port or (443 if tls else 80))


class Answer(NamedTuple):
    status: int
    body: dict[str, Any]


def _failure(code: str, effect: Effect, message: str) -> Answer:
    return Answer(503, {"error": {"code": code, "effect": effect.value, "message": message, "retry": True}})


class Transport:
    """Stays with one copy until it redirects or fails."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        if not addresses:
            raise ValueError("a client needs at least one address")
        self._addresses = [Address.parse(address) for address in addresses]
        self._current = self._addresses[0]
        self._tls = tls
        self._idle: list[tuple[float, HTTPConnection]] = []
        self._lock = threading.Lock()

    def close(self) -> None:
        with self._lock:
            self._close_idle()

    def exchange(self, verb: str, path: str, body: bytes | None, timeout_s: float) -> Answer:
        """A failure to send or to hear back is returned as an answer, like the gateway's own."""
        address, connection = self._take()
        answer = self._send(connection, verb, path, body, timeout_s)
        with self._lock:
            if address != self._current:
                connection.close()
            elif answer.status in (307, 503):
                connection.close()
                self._move_on(answer.body["error"].get("leader"))
            else:
                self._idle.append((time.monotonic(), connection))
        return answer

    def _take(self) -> tuple[Address, HTTPConnection]:
        with self._lock:
            address = self._current
            if self._idle and time.monotonic() - self._idle[-1][0] < _KEEP_IDLE_S:
                return address, self._idle.pop()[1]
            self._close_idle()
        if address.tls:
            return address, HTTPSConnection(address.host, address.port, context=self._tls)
        return address, HTTPConnection(address.host, address.port)

    def _send(
        self, link: HTTPConnection, verb: str, path: str, body: bytes | None, timeout_s: float
    ) -> Answer:
        where = f"{link.host}:{link.port}"
        try:
            if link.sock is None:
                link.timeout = min(_CONNECT_TIMEOUT_S, timeout_s)
                link.connect()
        except ssl.SSLCertVerificationError as error:
            raise Refused("Unavailable", Effect.DID_NOT_RUN, f"cannot trust {where}: {error}") from None
        except OSError as error:
            return _failure("Unavailable", Effect.DID_NOT_RUN, f"cannot reach {where}: {error}")
        try:
            link.sock.settimeout(timeout_s)
            link.request(verb, path, body, {"Content-Type": "application/json"})
            response = link.getresponse()
            answer = loads(response.read())
            if not isinstance(answer, dict) or not (response.status < 300 or "error" in answer):
                raise ValueError(f"HTTP {response.status} is not a kernel's answer")
        except (OSError, HTTPException, ValueError) as error:
            return _failure("Interrupted", Effect.IN_DOUBT, f"no answer came from {where}: {error}")
        return Answer(response.status, answer)

    def _move_on(self, leader: str | None) -> None:
        self._close_idle()
        named = Address.parse(leader) if leader else None
        # Tokens that travel under TLS are never sent on without it.
        safe = named is not None and (named.tls or not self._current.tls)
        if named and safe and named not in self._addresses and len(self._addresses) < _MAX_ADDRESSES:
            self._addresses.append(named)
        following = self._addresses[(self._addresses.index(self._current) + 1) % len(self._addresses)]
        self._current = named if named is not None and named in self._addresses else following

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[1].close()
