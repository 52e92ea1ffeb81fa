"""One HTTP exchange with one of a kernel's copies, over pooled connections.

A leader that is paused, deaf or without power closes nothing. So a thread stands by at each copy, which
answers it the moment that it serves in a later term. The exchanges that are under way are then broken off.
"""

import socket
import ssl
import struct
import threading
import time
import weakref
from collections.abc import Sequence
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ._errors import Effect, Refused
from ._values import loads

_CONNECT_TIMEOUT_S = 1.0
# The gateway closes a connection that has been idle for 30 s.
_KEEP_IDLE_S = 20.0
_MAX_ADDRESSES = 16
# A copy holds a standby's request for 20 s.
_STANDBY_TIMEOUT_S = 25.0
_STANDBY_GAP_S = 0.2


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


class _Link(HTTPConnection):
    """A connection that another thread can break off at any step, connecting included."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None) -> None:
        super().__init__(address.host, address.port)
        self.address = address
        self.is_broken = False
        self._tls = tls

    def break_off(self) -> None:
        self.is_broken = True
        if (sock := self.sock) is not None:
            with suppress(OSError):
                # An `SSLSocket`'s own method would unwrap it under the thread that is reading.
                socket.socket.shutdown(sock, socket.SHUT_RDWR)

    def connect(self) -> None:
        failure = OSError("another copy has taken over")
        for family, kind, _, _, target in socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM):
            sock = socket.socket(family, kind)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Otherwise the system goes on sending after a close, and a request that was given up runs later.
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sock.settimeout(_CONNECT_TIMEOUT_S)
            self.sock = self._tls.wrap_socket(sock, server_hostname=self.host) if self._tls else sock
            if self.is_broken:
                break
            try:
                return self.sock.connect(target)
            except OSError as error:
                failure = error
                self.close()
                if isinstance(error, ssl.SSLError):
                    break
        raise failure

    def exchange(self, verb: str, path: str, body: bytes | None, timeout_s: float) -> Answer:
        where = f"{self.host}:{self.port}"
        try:
            if self.sock is None:
                self.connect()
        except ssl.SSLCertVerificationError as error:
            raise Refused("Unavailable", Effect.DID_NOT_RUN, f"cannot trust {where}: {error}") from None
        except OSError as error:
            return _failure("Unavailable", Effect.DID_NOT_RUN, f"cannot reach {where}: {error}")
        try:
            self.sock.settimeout(timeout_s)
            self.request(verb, path, body, {"Content-Type": "application/json"})
            response = self.getresponse()
            answer = loads(response.read())
            if not isinstance(answer, dict) or not (response.status < 300 or "error" in answer):
                raise ValueError(f"HTTP {response.status} is not a kernel's answer")
        except (OSError, HTTPException, ValueError) as error:
            self.close()
            return _failure("Interrupted", Effect.IN_DOUBT, f"no answer came from {where}: {error}")
        return Answer(response.status, answer)


class Transport:
    """Stays with one copy until it redirects or fails, or another serves in a later term."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        if not addresses:
            raise ValueError("a client needs at least one address")
        self._addresses = [Address.parse(address) for address in addresses]
        self._current = self._addresses[0]
        self._term = 0
        # The current copy has said that it serves, and has not failed since.
        self._is_led = False
        self._tls = tls
        self._idle: list[tuple[float, _Link]] = []
        self._busy: set[_Link] = set()
        self._standbys: dict[Address, _Link] = {}
        self._changed = threading.Condition()
        weakref.finalize(self, _dismiss, self._standbys)

    def close(self) -> None:
        with self._changed:
            self._close_idle()
            _dismiss(self._standbys)

    def exchange(self, verb: str, path: str, body: bytes | None, timeout_s: float) -> Answer:
        """A failure to send or to hear back is returned as an answer, like the gateway's own."""
        link, term = self._take()
        try:
            answer = link.exchange(verb, path, body, timeout_s)
        finally:
            with self._changed:
                self._busy.remove(link)
        with self._changed:
            if link.address != self._current or link.is_broken:
                link.close()
            elif answer.status in (307, 503):
                link.close()
                if term == self._term:
                    self._move_on(answer.body["error"].get("leader"))
            else:
                self._idle.append((time.monotonic(), link))
        return answer

    def await_leader(self, seconds: float) -> None:
        """Pauses between two tries, but no longer than until a copy says that it serves."""
        if not self._standbys:
            return time.sleep(seconds)
        with self._changed:
            self._changed.wait_for(lambda: self._is_led, seconds)

    def _link(self, address: Address) -> _Link:
        if address.tls and self._tls is None:
            self._tls = ssl.create_default_context()
        return _Link(address, self._tls if address.tls else None)

    def _take(self) -> tuple[_Link, int]:
        with self._changed:
            if len(self._standbys) < len(self._addresses) > 1:
                for address in set(self._addresses) - self._standbys.keys():
                    self._standbys[address] = self._link(address)
                    arguments = (weakref.ref(self), self._standbys[address])
                    threading.Thread(target=_stand_by, args=arguments, daemon=True).start()
            if self._idle and time.monotonic() - self._idle[-1][0] < _KEEP_IDLE_S:
                link = self._idle.pop()[1]
            else:
                self._close_idle()
                link = self._link(self._current)
            self._busy.add(link)
            return link, self._term

    def _note_leader(self, address: Address, term: int) -> None:
        with self._changed:
            if term > self._term or not self._is_led:
                if address != self._current:
                    self._close_idle()
                for link in self._busy:
                    if link.address != address and term > self._term:
                        link.break_off()
                self._current, self._term, self._is_led = address, term, True
                self._changed.notify_all()

    def _move_on(self, leader: str | None) -> None:
        self._close_idle()
        self._is_led = False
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


def _stand_by(owner: "weakref.ref[Transport]", link: _Link) -> None:
    """Runs until its link is broken off. It does not keep its owner alive."""
    term = 0
    with suppress(Refused):
        while not link.is_broken:
            began = time.monotonic()
            status, answer = link.exchange("GET", f"/v1/leader?after={term}", None, _STANDBY_TIMEOUT_S)
            if status == 200 and (transport := owner()) is not None:
                term = answer["term"]
                transport._note_leader(link.address, term)
                del transport
            else:
                time.sleep(max(0.0, began + _STANDBY_GAP_S - time.monotonic()))
    link.close()


def _dismiss(standbys: dict[Address, _Link]) -> None:
    while standbys:
        standbys.popitem()[1].break_off()
