"""Connecting to whichever of a name's addresses answers, and TLS that a fork never cuts in two."""

import codecs
import io
import os
import selectors
import socket
import ssl
import struct
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any, TypeVar

from . import _openssl

# `getaddrinfo` would import it at first use. The exit allows no import, and a fork may inherit one's lock.
codecs.lookup("idna")

_HEAD_START_S = 0.1
# A probe draws a reset from a machine that has rebooted. Systems differ in which options they have.
_KEEPALIVE = {"TCP_KEEPIDLE": 1, "TCP_KEEPALIVE": 1, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 10}
# A child would share the default one with its parent.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
T = TypeVar("T")


def connect(host: str, port: int, timeout_s: float, is_given_up: Callable[[], bool]) -> socket.socket:
    deadline = time.monotonic() + timeout_s
    untried = list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    failure = OSError("it has no address")
    with ExitStack() as opened, _Selector() as trying:
        while untried or trying.get_map():
            if is_given_up() or time.monotonic() >= deadline:
                raise TimeoutError("it did not answer in time")
            if untried:
                family, kind, _, _, target = untried.pop(0)
                try:
                    # The system may lack the address's family, as with IPv6 turned off.
                    sock = opened.enter_context(socket.socket(family, kind))
                    _set_options(sock)
                    with suppress(BlockingIOError):
                        sock.connect(target)
                except OSError as error:
                    failure = error
                    continue
                trying.register(sock, selectors.EVENT_WRITE, sock)
            for key, _ in trying.select(_HEAD_START_S):
                sock = trying.unregister(key.fileobj).data
                if not (code := sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    sock = socket.socket(fileno=sock.detach())
                    sock.settimeout(max(deadline - time.monotonic(), _HEAD_START_S))
                    return sock
                failure = OSError(code, os.strerror(code))
    raise failure


def has_input(sock: "socket.socket | TlsSocket") -> bool:
    """On a connection that is idle, that can only be its end."""
    with _Selector() as watching:
        watching.register(sock, selectors.EVENT_READ)
        return bool(watching.select(0))


def _set_options(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Otherwise the system goes on sending after a close, and a request that was given up runs later.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in _KEEPALIVE.keys() & vars(socket):
        sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), _KEEPALIVE[option])


class TlsSocket:
    """Has what `http.client` needs. No step in OpenSSL waits for the network, since it holds up others.

    It waits through the socket that it is given, which may be of a kind that gevent has swapped in.
    """

    def __init__(self, plain: socket.socket, trust: ssl.SSLContext, host: str) -> None:
        self._plain = plain
        self._received, self._unsent = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = _openssl.run(trust.wrap_bio, self._received, self._unsent, False, host)
        self.settimeout, self.setsockopt = plain.settimeout, plain.setsockopt
        self.shutdown, self.close, self.detach = plain.shutdown, plain.close, plain.detach

    def fileno(self) -> int:
        return self._plain.fileno()

    def do_handshake(self) -> None:
        self._finish(self._tls.do_handshake)

    def sendall(self, data: Any) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._finish(self._tls.write, rest) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Answer(self, self._plain.makefile("rb", 0)))

    def recv_into(self, buffer: Any) -> int:
        try:
            data = self._finish(self._tls.read, min(len(buffer), 1 << 16))
        except ssl.SSLEOFError:
            return 0
        buffer[: len(data)] = data
        return len(data)

    def _finish(self, step: Callable[..., T], *args: object) -> T:
        while True:
            with suppress(ssl.SSLWantReadError):
                result = _openssl.run(step, *args)
                self._flush()
                return result
            self._flush()
            if data := self._plain.recv(1 << 16):
                self._received.write(data)
            else:
                self._received.write_eof()

    def _flush(self) -> None:
        if self._unsent.pending:
            self._plain.sendall(self._unsent.read())


class _Answer(io.RawIOBase):
    """`http.client` may close the socket before it has read all this. A file of the socket keeps it open."""

    def __init__(self, sock: TlsSocket, plain: io.IOBase) -> None:
        self._sock, self._plain = sock, plain

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._sock.recv_into(buffer)

    def close(self) -> None:
        super().close()
        self._plain.close()


def default_trust() -> ssl.SSLContext:
    trust = _openssl.run(ssl.create_default_context)
    if authorities := os.environ.get("VATKEEP_CA"):
        _openssl.run(trust.load_verify_locations, authorities)
    return trust
