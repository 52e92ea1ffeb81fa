"""One HTTP exchange with one of a kernel's copies, over pooled connections.

A leader that is paused, deaf or without power closes nothing. So a thread stands by at each copy, which
answers it the moment that it serves in a later term. The exchanges that are under way are then broken off.
Terms begin again after a restore, so they are compared only among the answers since a leader was last lost.

A leader that does not answer this client, but does through a follower, is used that way until it answers
directly.

A proxy may keep open a connection whose far half has died. So a read is broken off once another process is
found to serve, or the same one after a long silence. Nothing tells a read whose connection alone is lost
from one that is slow, so one that takes long is also sent on another, and the first outcome counts.
"""

import copy
import os
import socket
import ssl
import sys
import threading
import time
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from . import _sockets, _threads
from ._errors import Effect
from ._values import loads

_LEADER_PATH = "/v1/leader"
_CONNECT_TIMEOUT_S = 5.0
# The gateway closes a connection that has been idle for 30 s.
_KEEP_IDLE_S = 20.0
_MAX_ADDRESSES = 16
# A copy holds a standby's request for 20 s.
_STANDBY_TIMEOUT_S = 25.0
_STANDBY_GAP_S = 0.2
# After this long with no answer the leader is asked whether it serves, and has as long again to say so.
_DOUBT_S = 1.0
_DEAD_S = 15.0
# The shipped vats hold a read for up to 20 s.
_LONG_READ_S = 25.0
# There are no probes while something is unacknowledged, and the system resends that ever more seldom.
_UNACKNOWLEDGED_S = 10
# A larger body may have to wait for room, for as long as the gateway allows for one.
SMALL_BODY_BYTES = 64 << 10
LARGE_BODY_S = 30.0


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


def _read_answer(verb: str, path: str, status: int, text: bytes) -> Answer:
    """Raises `ValueError` unless a kernel could have answered so. A proxy's page says nothing of the call."""
    with suppress(AttributeError, TypeError, ValueError, RecursionError):
        body = loads(text)
        match "LEADER" if path.startswith(_LEADER_PATH) else verb, status, body:
            case (
                ("LEADER", 200, {"term": int()})
                | ("POST" | "GET", 200, {"result": _})
                | ("POST" | "GET", 202, {"pending": True})
                | ("PUT" | "DELETE", 200, {"done": True})
            ):
                return Answer(status, body)
            case _, _, {"error": {"code": str(), "message": str(), "retry": bool()} as error} if (
                status >= 300
            ):
                Effect(error.get("effect"))
                if error.get("leader"):
                    Address.parse(error["leader"])
                return Answer(status, body)
    raise ValueError(f"HTTP {status} is not a kernel's answer")


class _Read:
    """A request that has no short wait of its own, and the further connections that it has been sent on."""

    def __init__(self, path: str, body: bytes | None, timeout_s: float, traceparent: str | None) -> None:
        self._path, self._body, self._traceparent = path, body, traceparent
        self._began = time.monotonic()
        self._ends_at = self._began + timeout_s
        self._due_at = self._began + min(_LONG_READ_S, timeout_s / 2)
        self.doubles: list[_Link] = []
        self.outcome: Answer | None = None

    def is_due(self) -> bool:
        """Each time that it is, it has waited twice as long as the last."""
        if not self._due_at <= (now := time.monotonic()) < self._ends_at:
            return False
        self._due_at = now + (now - self._began)
        return True

    def send(self, link: "_Link") -> Answer:
        left_s = max(self._ends_at - time.monotonic(), _DOUBT_S)
        return link.exchange("POST", self._path, self._body, left_s, self._traceparent)


class _Link(HTTPConnection):
    """A connection that another thread can break off at any step, connecting included."""

    def __init__(
        self,
        address: Address,
        tls: ssl.SSLContext | None,
        is_relayed: bool = False,
        kernel: str | None = None,
    ) -> None:
        super().__init__(address.host, address.port, _CONNECT_TIMEOUT_S)
        self.address = address
        self.is_relayed = is_relayed
        self.is_broken = False
        self.is_untrusted = False
        # What its last answer gave: the kernel's ID, and then its copies' addresses.
        self.copies: list[str] = []
        self.start: str | None = None
        self.read: _Read | None = None
        # Any other refuses.
        self._kernel = kernel
        self._tls = tls
        self._process = os.getpid()

    def disown(self) -> None:
        """Leaves the connection to the parent process, untouched."""
        if self.sock is not None and (descriptor := self.sock.detach()) >= 0:
            os.close(descriptor)

    def break_off(self) -> None:
        self.is_broken = True
        if (sock := self.sock) is not None and self._process == os.getpid():
            with suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)

    def connect(self) -> None:
        self.sock = _sockets.connect(self.host, self.port, self.timeout or 0, lambda: self.is_broken)
        try:
            if self._tls:
                self.sock = _sockets.TlsSocket(self.sock, self._tls, self.host)
            if self.is_broken:
                raise OSError("another copy has taken over")
            if isinstance(self.sock, _sockets.TlsSocket):
                self.sock.do_handshake()
        except OSError:
            self.close()
            raise

    def ask_for_stream(self, timeout_s: float) -> None:
        self.timeout = timeout_s
        self.connect()
        self.sock.settimeout(timeout_s)
        relay = {"Vatkeep-Relay": "1"} if self.is_relayed else {}
        upgrade = {"Connection": "upgrade", "Upgrade": "vatkeep-stream/1"}
        headers = {**upgrade, **relay, "Vatkeep-Copies": self._kernel or "*"}
        self.request("GET", "/v1/stream", None, headers)

    def exchange(
        self,
        verb: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        traceparent: str | None = None,
        first_try: float | None = None,
    ) -> Answer:
        where = f"{self.host}:{self.port}"
        self.start = None
        copies = {"Vatkeep-Copies": self._kernel or "*"} if self.sock is None else {}
        try:
            if self.sock is None:
                self.timeout = min(timeout_s, _CONNECT_TIMEOUT_S)
                self.connect()
        except ssl.SSLCertVerificationError as error:
            self.is_untrusted = True
            return _failure("Unavailable", Effect.DID_NOT_RUN, f"cannot trust {where}: {error}")
        except OSError as error:
            return _failure("Unavailable", Effect.DID_NOT_RUN, f"cannot reach {where}: {error}")
        try:
            self.sock.settimeout(timeout_s)
            if sys.platform == "linux":
                limit_s = LARGE_BODY_S if len(body or b"") > SMALL_BODY_BYTES else _UNACKNOWLEDGED_S
                self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * limit_s))
            relay = {"Vatkeep-Relay": "1"} if self.is_relayed else {}
            trace = {"traceparent": traceparent} if traceparent else {}
            headers = {"Content-Type": "application/json", **relay, **trace, **copies}
            if first_try is not None:
                headers["Vatkeep-Age"] = str(int(1000 * (time.monotonic() - first_try)) + 1)
            self.request(verb, path, body, headers)
            response = self.getresponse()
            self.copies = response.getheader("Vatkeep-Copies", "").split()
            self.start = response.getheader("Vatkeep-Start")
            return _read_answer(verb, path, response.status, response.read())
        except (OSError, HTTPException, ValueError) as error:
            self.close()
            return _failure("Interrupted", Effect.IN_DOUBT, f"no answer came from {where}: {error}")


class Transport:
    """Stays with one copy until it redirects or fails, or another serves in a later term."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        if not addresses:
            raise ValueError("a client needs at least one address")
        self._addresses = [Address.parse(address) for address in addresses]
        self._current = self._addresses[0]
        self._has_copies = len(self._addresses) > 1
        # The ID of the kernel that listed an address. From here, that may lead to another.
        self._kernels: dict[Address, str | None] = {}
        self._tls = tls
        # Those whose certificates have been refused since the last try that ended otherwise.
        self._untrusted: set[Address] = set()
        # How often a leader has been found.
        self._finds = 0
        # The last leader that failed, and its term.
        self._lost: tuple[Address, int] | None = None
        # The copy that last said that it serves, or was said to.
        self._named: Address | None = None
        self._enrol()

    def _enrol(self) -> None:
        self._standbys: dict[Address, _Link] = {}
        self._lock_kind = threading.Lock
        self._begin()
        weakref.finalize(self, _dismiss, self._standbys)
        _TRANSPORTS.add(self)

    def _begin(self) -> None:
        # That of the current copy, if it has said that it serves and has not failed since.
        self._term: int | None = None
        self._is_relayed = False
        # Whether a thread looks out for silence, and what has happened since its last look.
        self._is_watched = self._was_tried = self._was_answered = False
        # That of the process which serves. It is empty if connections to that may have died.
        self._start: str | None = None
        self._silent_s = 0.0
        self._idle: list[tuple[float, _Link]] = []
        self._busy: set[_Link] = set()
        self._standbys.clear()
        self._changed = threading.Condition()
        self._process = os.getpid()

    def for_present_threads(self) -> "Transport":
        """Itself, unless gevent or eventlet has swapped threads for greenlets since it was made.

        The two kinds cannot share a lock, and eventlet spoils those that it finds. So its threads are left
        to end with all that they know of.
        """
        if self._lock_kind is threading.Lock:
            return self
        _dismiss(self._standbys)
        heir = copy.copy(self)
        heir._addresses, heir._kernels = self._addresses.copy(), self._kernels.copy()
        heir._untrusted = set()
        heir._enrol()
        return heir

    def _leave_parent(self) -> None:
        """Answers name no request, so two processes must never share a connection."""
        if self._process == os.getpid():
            return
        with _LEAVING.get():
            if self._process != os.getpid():
                for link in (*(link for _, link in self._idle), *self._busy, *self._standbys.values()):
                    link.disown()
                self._begin()

    def _outlive_threads(self) -> None:
        """A fork or the exit stops the other threads, one of which may have the lock."""
        self._leave_parent()
        if sys.is_finalizing():
            self._changed = threading.Condition()

    def close(self) -> None:
        self._outlive_threads()
        with self._changed:
            self._close_idle()
            _dismiss(self._standbys)

    def exchange(
        self,
        verb: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        traceparent: str | None = None,
        first_try: float | None = None,
    ) -> Answer:
        """A failure to send or to hear back is returned as an answer, like the gateway's own."""
        self._outlive_threads()
        # Loading it waits for another thread, where a finalizer may want the lock.
        self._trust(self._current)
        link, finds = self._take()
        # A try on a connection that has ended would be in doubt, though no kernel could have read it.
        if link.sock is not None and _sockets.has_input(link.sock):
            link.close()
        is_read = verb == "POST" and "wait=" not in path
        read = link.read = _Read(path, body, timeout_s, traceparent) if is_read else None
        try:
            answer = link.exchange(verb, path, body, timeout_s, traceparent, first_try)
        finally:
            with self._changed:
                self._busy.remove(link)
                link.read = None
                for double in read.doubles if read else ():
                    double.break_off()
        with self._changed:
            self._untrusted = self._untrusted | {link.address} if link.is_untrusted else set()
            if self._untrusted.issuperset(self._addresses):
                self._untrusted.clear()
                answer.body["error"]["retry"] = False
            self._learn_copies(link)
            self._note_start(link)
            if (link.address, link.is_relayed) != (self._current, self._is_relayed) or link.is_broken:
                link.close()
            elif answer.status in (307, 503):
                link.close()
                if finds == self._finds:
                    self._move_on(answer.body["error"].get("leader"))
            else:
                self._was_answered = True
                self._idle.append((time.monotonic(), link))
        return read.outcome if read and read.outcome else answer

    @contextmanager
    def own_link(self) -> Iterator[_Link]:
        """A new connection to the current copy, which is broken off if another takes over."""
        self._outlive_threads()
        self._trust(self._current)
        with self._changed:
            self._post_standbys()
            self._busy.add(link := self._link(self._current, self._is_relayed))
        try:
            yield link
        finally:
            with self._changed:
                self._busy.discard(link)
            link.close()

    def ping(self, timeout_s: float) -> None:
        self.exchange("GET", _LEADER_PATH, None, timeout_s)

    def await_leader(self, seconds: float) -> None:
        """Pauses between two tries, but no longer than until another leader says that it serves."""
        if not self._standbys:
            return time.sleep(seconds)
        with self._changed:
            self._changed.wait_for(self._has_new_leader, seconds)

    def _has_new_leader(self) -> bool:
        return self._term is not None and (self._current, self._term) != self._lost

    def _trust(self, address: Address) -> ssl.SSLContext | None:
        if address.tls and self._tls is None:
            self._tls = _sockets.default_trust()
        return self._tls if address.tls else None

    def _link(self, address: Address, is_relayed: bool = False) -> _Link:
        return _Link(address, self._trust(address), is_relayed, self._kernels.get(address))

    def _post_standbys(self) -> None:
        if self._has_copies and len(self._standbys) < len(self._addresses):
            for address in set(self._addresses) - self._standbys.keys():
                self._standbys[address] = link = self._link(address)
                if not _threads.start(_stand_by, weakref.ref(self), link):
                    del self._standbys[address]

    def _take(self) -> tuple[_Link, int]:
        with self._changed:
            self._post_standbys()
            if self._idle and time.monotonic() - self._idle[-1][0] < _KEEP_IDLE_S:
                link = self._idle.pop()[1]
            else:
                self._close_idle()
                link = self._link(self._current, self._is_relayed)
            self._busy.add(link)
            self._was_tried = True
            if not self._is_watched:
                self._is_watched = bool(_threads.start(_watch, weakref.ref(self)))
            return link, self._finds

    def _look(self) -> bool:
        """Finds a relay, if one is needed. Returns whether to look again."""
        with self._changed:
            self._is_watched = bool(self._busy or self._was_tried)
            is_silent = self._standbys and not self._was_answered
            self._was_tried = self._was_answered = False
            reading = [(link, link.read) for link in self._busy.copy() if link.read]
            for link, read in reading:
                if read.is_due():
                    read.doubles.append(double := self._link(link.address, link.is_relayed))
                    _threads.start(self._read_again, read, link, double)
            if not (self._is_watched and (is_silent or reading)):
                return self._is_watched
            leader, finds = self._named or self._current, self._finds
            relays = sorted(self._addresses, key=lambda address: address == leader) if self._standbys else []
            ways = [self._link(leader), *(self._link(address, is_relayed=True) for address in relays)]
        began = time.monotonic()
        for way in ways:
            status, answer = way.exchange("GET", _LEADER_PATH, None, _DOUBT_S)
            way.close()
            if status == 200:
                with self._changed:
                    self._note_start(way)
                    # A balancer may have found a later leader at the same address.
                    is_new = way.is_relayed or answer["term"] != self._term
                    if is_new and finds == self._finds and self._standbys and not self._was_answered:
                        self._move_to(way, answer["term"])
                        _dismiss(self._standbys)
                        self._post_standbys()
                return True
        with self._changed:
            self._silent_s += _DOUBT_S + time.monotonic() - began
            if self._start is None or self._silent_s > _DEAD_S:
                self._start = ""
        return True

    def _read_again(self, read: _Read, first: _Link, double: _Link) -> None:
        answer = read.send(double)
        double.close()
        with self._changed:
            if answer.status in (200, 422) and first.read is read:
                read.outcome = answer
                first.break_off()

    def _note_start(self, way: _Link) -> None:
        if way.start:
            for link in self._busy.copy():
                if link.read and self._start not in (None, way.start):
                    link.break_off()
            self._start, self._silent_s = way.start, 0.0

    def _hear(self, standby: _Link, term: int | None, leader: str | None) -> None:
        """A copy has said that it serves in `term`, or with `None` has not, and may have named a `leader`."""
        with self._changed:
            if standby.is_broken:
                return
            self._learn_copies(standby)
            if term is None:
                if standby.address == self._current and not self._is_relayed:
                    self._lose_leader()
                self._named = self._learn(leader, standby.address) or self._named
            elif self._term is None or term > self._term or (term == self._term and self._is_relayed):
                self._named = standby.address
                self._move_to(standby, term)
            self._post_standbys()

    def _move_to(self, way: _Link, term: int) -> None:
        is_later = self._term is not None and term > self._term
        if is_later or (way.address, way.is_relayed) != (self._current, self._is_relayed):
            self._close_idle()
        for link in self._busy:
            # A relay to the same leader still works.
            if is_later or (link.address != way.address and (term != self._term or way.is_relayed)):
                link.break_off()
        self._current, self._is_relayed, self._term = way.address, way.is_relayed, term
        self._finds += 1
        self._changed.notify_all()

    def _lose_leader(self) -> None:
        """Asks every copy afresh, so that one which still leads says so at once."""
        if self._term is not None:
            self._lost, self._term = (self._current, self._term), None
            _dismiss(self._standbys)
            self._post_standbys()

    def _learn_copies(self, link: _Link) -> None:
        for url in link.copies[1:]:
            with suppress(ValueError):
                self._learn(url, link.address, link.copies[0])

    def _learn(self, url: str | None, source: Address, kernel: str | None = None) -> Address | None:
        """The copy that `source` names, if it may be used."""
        named = Address.parse(url) if url else None
        self._has_copies |= named is not None
        # Tokens that travel under TLS are never sent on without it.
        safe = named is not None and (named.tls or not source.tls)
        if named and safe and named not in self._addresses and len(self._addresses) < _MAX_ADDRESSES:
            self._addresses.append(named)
            self._kernels[named] = kernel
        return named if named in self._addresses else None

    def _move_on(self, leader: str | None) -> None:
        self._close_idle()
        self._lose_leader()
        named = self._learn(leader, self._current)
        self._named, self._is_relayed = named or self._named, False
        self._current = (
            named or self._addresses[(self._addresses.index(self._current) + 1) % len(self._addresses)]
        )

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[1].close()


def _stand_by(owner: "weakref.ref[Transport]", link: _Link) -> None:
    """Runs until its link is broken off. It does not keep its owner alive."""
    term = 0
    while not link.is_broken:
        began = time.monotonic()
        status, answer = link.exchange("GET", f"{_LEADER_PATH}?after={term}", None, _STANDBY_TIMEOUT_S)
        term = answer["term"] if status == 200 else 0
        if (transport := owner()) is not None:
            transport._hear(link, term if status == 200 else None, answer.get("error", {}).get("leader"))
            del transport
        if status != 200:
            # Only a new connection says which kernel it means.
            link.close()
            time.sleep(max(0.0, began + _STANDBY_GAP_S - time.monotonic()))
    link.close()


def _watch(owner: "weakref.ref[Transport]") -> None:
    """Runs while requests are being made. It does not keep its owner alive."""
    while True:
        time.sleep(_DOUBT_S)
        if (transport := owner()) is None or not transport._look():
            return
        del transport


def _dismiss(standbys: dict[Address, _Link]) -> None:
    while standbys:
        standbys.popitem()[1].break_off()


def _leave_parent() -> None:
    """A child that never calls would otherwise keep its parent's connections open."""
    for transport in _TRANSPORTS:
        transport._leave_parent()


_LEAVING = _threads.PerProcess(threading.RLock)
_TRANSPORTS: "weakref.WeakSet[Transport]" = weakref.WeakSet()
if sys.platform != "win32":
    os.register_at_fork(after_in_child=_leave_parent)
