"""Finding a new leader by its word, against copies that the test plays."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from vatkeep import Client, Ref, _client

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
            (elected if int(self.path.rpartition("=")[2]) < term else over).wait()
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
