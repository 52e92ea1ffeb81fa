"""What a proxy says for itself is never taken for a kernel's answer."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from vatkeep import Client, Ref

ERROR = '{"error": {"code": "Gone", "message": "", "retry": false, %s}}'


@pytest.mark.parametrize(
    "page",
    [
        (504, '{"error": {"code": 504, "message": "upstream timed out"}}'),
        (503, '{"error": "Service Unavailable"}'),
        (502, '{"error": null, "detail": {"$ref": 5}}'),
        (502, '{"$map": 5}'),
        (500, ERROR % '"effect": "none"'),
        (307, ERROR % '"effect": "did_not_run", "leader": "ftp://"'),
        (200, '{"status": "queued"}'),
        (200, '{"done": true}'),
        (201, "{}"),
    ],
)
def test_a_call_is_repeated_under_its_key(page: tuple[int, str]) -> None:
    answers = [(200, '{"result": 7}'), page]
    keys = []

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(parse_qs(urlsplit(self.path).query)["key"])
            status, body = answers.pop()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        try:
            with Client(f"127.0.0.1:{proxy.server_port}") as client:
                assert client.call(Ref("0" * 32), "add", 7) == 7
        finally:
            proxy.shutdown()
    assert keys == [keys[0]] * 2
