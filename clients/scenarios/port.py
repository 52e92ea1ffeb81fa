"""A client port whose answers and pace a test decides, in both of its forms."""

import json
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qs, urlsplit

Answer = dict[str, Any]


class Try(NamedTuple):
    at: float
    # The first argument, or None in a look-up.
    name: Any
    key: str


def failure(code: str, effect: str) -> Answer:
    return {"error": {"code": code, "effect": effect, "message": "scripted", "retry": code == "Busy"}}


class Port(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, stack: ExitStack) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.address = f"http://127.0.0.1:{self.server_port}"
        self.answer: Callable[[Try], Answer] = lambda it: {"result": it.name}
        self.tries: list[Try] = []
        # The names of the fields of each call on a stream.
        self.fields: list[list[str]] = []
        self.bytes_a_second = float("inf")
        # While it is clear, no request is read.
        self.reads = threading.Event()
        self.reads.set()
        self._turn = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        stack.enter_context(self)
        stack.callback(self.shutdown)
        stack.callback(self.reads.set)

    def names(self) -> list[Any]:
        return [it.name for it in self.tries]

    def take(self, length: int) -> None:
        with self._turn:
            self.reads.wait()
            time.sleep(length / self.bytes_a_second)

    def serve(self, args: list[Any], key: str) -> Answer:
        this = Try(time.monotonic(), args[0] if args else None, key)
        self.tries.append(this)
        return self.answer(this)


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Port

    def handle(self) -> None:
        with suppress(OSError, ValueError):
            super().handle()

    def do_GET(self) -> None:
        if self.path.startswith("/v1/stream"):
            return self.stream()
        self.do_POST()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.take(len(body))
        [key] = parse_qs(urlsplit(self.path).query).get("key", [""])
        answer = self.server.serve(json.loads(body or "[]"), key) if key else {"term": 1}
        text = json.dumps(answer).encode()
        status = 200 if "error" not in answer else 429 if answer["error"]["retry"] else 422
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(text), text))

    def stream(self) -> None:
        self.wfile.write(b"HTTP/1.1 101 -\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n")
        for text in self.rfile:
            self.server.take(len(text))
            line = json.loads(text)
            if line["op"] == "cancel":
                continue
            if line["op"] == "call":
                self.server.fields.append(list(line))
            is_ping = line["op"] == "ping"
            answer = {"done": True} if is_ping else self.server.serve(line.get("args", []), line["key"])
            self.wfile.write(json.dumps({"id": line["id"], **answer}).encode() + b"\n")
