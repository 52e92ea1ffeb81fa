"""Finding a new leader by its word, against copies that the test plays."""

import json
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from typing import Any

import pytest
from cluster import eventually

from vatkeep import Client, Ref, _client
from vatkeep._transport import Transport, _Link

PATIENCE_S = 30


@contextmanager
def copy(term: int, elected: threading.Event, called: threading.Event, answers: bool) -> Iterator[str]:
    over = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def answer(self, body: object) -> None:
            with suppress(OSError):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

        def do_GET(self) -> None:
            (elected if int(self.path.partition("=")[2] or 0) < term else over).wait()
            self.answer({"term": term})

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            called.set()
            if not answers:
                over.wait()
            self.answer({"result": [term, self.path.partition("?")[2]]})

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            over.set()
            server.shutdown()


def test_open_calls_move_to_a_later_leader_with_no_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_client, "_OVERRUN_S", 10 * PATIENCE_S)
    led, called, elected = threading.Event(), threading.Event(), threading.Event()
    led.set()
    with (
        ThreadPoolExecutor() as threads,
        copy(1, led, called, answers=False) as frozen,
        copy(2, elected, called, answers=True) as follower,
        Client([frozen, follower]) as client,
    ):
        call = threads.submit(client.call, Ref("0" * 32), "pay", key="k")
        read = threads.submit(client.read, Ref("0" * 32), "balance")
        assert called.wait(PATIENCE_S)
        elected.set()
        assert call.result(PATIENCE_S) == [2, "key=k&wait=1.0"]
        assert read.result(PATIENCE_S) == [2, ""]


class Copies:
    """Two copies, at ports 1 and 2, in place of the network. One that does not lead is paused."""

    def __init__(self, patch: pytest.MonkeyPatch) -> None:
        self.leader, self.term = 1, 11
        self.untrusted: set[int] = set()
        # Each standby that is open when this grows is reset.
        self.resets = 0
        self.calls_to_reset = 0
        self.standing_by: set[int] = set()
        patch.setattr(_Link, "connect", lambda link: self.connect(link))
        patch.setattr(_Link, "request", lambda link, _verb, path, *_: setattr(link, "path", path))
        patch.setattr(_Link, "getresponse", lambda link: self.respond(link))

    def connect(self, link: Any) -> None:
        if link.port in self.untrusted:
            raise ssl.SSLCertVerificationError("expired")
        link.sock, link.resets = socket.socket(), self.resets

    def respond(self, link: Any) -> SimpleNamespace:
        after = int(link.path.partition("=")[2] or 0) if "leader" in link.path else None
        if after is None and self.calls_to_reset:
            self.calls_to_reset -= 1
            raise ConnectionResetError
        deadline = time.monotonic() + link.sock.gettimeout()
        while link.port != self.leader or (after or 0) >= self.term:
            if after is not None:
                self.standing_by.add(link.port)
            is_reset = after is not None and link.resets != self.resets
            if link.is_broken or is_reset or time.monotonic() > deadline:
                raise ConnectionResetError
            time.sleep(0.002)
        body = json.dumps({"term": self.term, "result": link.port}).encode()
        return SimpleNamespace(status=200, read=lambda: body, getheader=lambda *_: "")

    def await_standbys(self) -> None:
        self.standing_by.clear()
        eventually(lambda: self.standing_by == {1, 2} - self.untrusted)


@pytest.fixture
def copies(monkeypatch: pytest.MonkeyPatch) -> Copies:
    return Copies(monkeypatch)


@pytest.fixture
def client(copies: Copies) -> Iterator[Client]:
    with Client(["127.0.0.1:1", "127.0.0.1:2"], timeout_s=10) as client:
        yield client


def served_by(client: Client) -> int:
    return int(client.read(Ref("0" * 32), "balance"))


def test_one_lost_connection_does_not_strand_a_read_at_a_paused_follower(
    copies: Copies, client: Client
) -> None:
    assert served_by(client) == 1
    copies.await_standbys()
    copies.calls_to_reset = 1
    assert served_by(client) == 1


def test_a_failover_is_followed_after_a_restore_took_the_term_back(copies: Copies, client: Client) -> None:
    assert served_by(client) == 1
    copies.await_standbys()
    copies.term, copies.resets = 1, 1
    time.sleep(0.5)
    copies.await_standbys()
    assert served_by(client) == 1
    copies.leader, copies.term = 2, 2
    assert served_by(client) == 2


def test_a_bad_certificate_at_one_copy_fails_no_call_and_is_forgiven(copies: Copies, client: Client) -> None:
    copies.leader, copies.untrusted = 2, {1}
    assert served_by(client) == 2
    copies.untrusted = set()
    copies.leader, copies.term = 1, 12
    assert served_by(client) == 1


def test_a_leader_that_keeps_failing_is_not_asked_without_a_pause(copies: Copies, client: Client) -> None:
    assert served_by(client) == 1
    copies.await_standbys()
    copies.calls_to_reset, began = 8, time.monotonic()
    assert served_by(client) == 1
    # The least that eight pauses come to.
    assert time.monotonic() - began > 0.35


def test_a_standby_that_is_redirected_learns_of_the_third_copy(
    copies: Copies, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert served_by(client) == 1
    copies.await_standbys()
    refusal = {"code": "NotLeader", "effect": "did_not_run", "message": "", "retry": True}
    redirect = json.dumps({"error": refusal | {"leader": "http://127.0.0.1:3"}}).encode()
    answer = SimpleNamespace(status=307, read=lambda: redirect, getheader=lambda *_: "")
    monkeypatch.setattr(_Link, "getresponse", lambda link: answer if link.port == 2 else copies.respond(link))
    copies.leader, copies.term, copies.resets = 3, 12, 1
    assert served_by(client) == 3


def test_a_bad_certificate_is_forgotten_once_another_copy_has_answered(
    copies: Copies, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Transport, "_post_standbys", lambda _: None)
    for leader, other in [(2, 1), (1, 2)]:
        copies.leader, copies.untrusted = leader, {other}
        assert served_by(client) == leader
        client.close()


def test_a_read_whose_one_connection_a_proxy_loses_is_sent_on_another(
    copies: Copies, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert served_by(client) == 1
    copies.await_standbys()
    lost: list[Any] = []

    def lose_one(link: Any) -> SimpleNamespace:
        if "leader" not in link.path and not lost:
            lost.append(link)
            link.port = 0
        return copies.respond(link)

    monkeypatch.setattr(_Link, "getresponse", lose_one)
    client.timeout_s = 20
    assert served_by(client) == 1
