"""What can stand between a client and a kernel, and what collects their traces."""

import json
import socket
import threading
import time
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit


class Proxy:
    """Passes bytes to `target`. While `passes` is clear it passes none, and closes nothing."""

    def __init__(self, stack, target, host="127.0.0.1"):
        self.target = urlsplit(target)
        self.passes = threading.Event()
        self.passes.set()
        # Each is given to one connection, in place of the kernel's answer.
        self.pages = []
        # So many answers with a result or an error are lost, each with its connection.
        self.losses = 0
        # How fast each connection's requests are passed on, and how much of them has been in all.
        self.bytes_a_second, self.sent = 0, 0
        # The connections that are open when this grows pass nothing more, and stay open.
        self.cuts = 0
        self.over = threading.Event()
        stack.callback(self.over.set)
        server = stack.enter_context(socket.create_server((host, 0), backlog=512))
        stack.callback(server.shutdown, socket.SHUT_RDWR)
        stack.callback(self.passes.set)
        self.address = f"{self.target.scheme}://{host}:{server.getsockname()[1]}"
        _start(self.accept, server)

    def accept(self, server):
        while True:
            _start(self.serve, server.accept()[0])

    def serve(self, near):
        cuts = self.cuts
        with near, socket.create_connection((self.target.hostname, self.target.port)) as far:
            _start(self.ask, near, far, cuts)
            while data := self.take(far, cuts):
                if self.pages:
                    status, body = self.pages.pop()
                    head = f"HTTP/1.1 {status} Proxy\r\nConnection: close\r\nContent-Length: {len(body)}"
                    return near.sendall(f"{head}\r\n\r\n{body}".encode())
                if self.losses and (b'"result"' in data or b'"error"' in data):
                    self.losses -= 1
                    break
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)

    def ask(self, near, far, cuts):
        while data := self.take(near, cuts):
            far.sendall(data)
            self.sent += len(data)
            if self.bytes_a_second:
                time.sleep(len(data) / self.bytes_a_second)
        far.shutdown(socket.SHUT_RDWR)

    def take(self, source: socket.socket, cuts: int) -> bytes:
        data = b""
        with suppress(OSError):
            data = source.recv(1 << 14)
        (self.passes if cuts == self.cuts else self.over).wait()
        return data


class Collector:
    """Keeps the spans that are exported to it."""

    def __init__(self, stack: ExitStack) -> None:
        spans: list[dict[str, object]] = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                spans.extend(body["resourceSpans"][0]["scopeSpans"][0]["spans"])
                self.send_response(200)
                self.end_headers()

        server = stack.enter_context(HTTPServer(("127.0.0.1", 0), Handler))
        _start(server.serve_forever)
        stack.callback(server.shutdown)
        self.spans, self.address = spans, f"http://127.0.0.1:{server.server_port}"


def _start(work, *args):
    def run():
        with suppress(OSError):
            work(*args)

    threading.Thread(target=run, daemon=True).start()
