"""What a proxy says for itself is never taken for a kernel's answer."""

import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from vatkeep import Client, Ref, _pace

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


def test_a_request_that_a_proxy_turns_away_at_once_holds_up_no_other(monkeypatch: pytest.MonkeyPatch) -> None:
    now = [0.0]
    monkeypatch.setattr("time.monotonic", lambda: now[0])

    def is_another_let_by_after(try_s: float) -> bool:
        holding = _pace.Holding()
        for _ in range(3):
            began = now[0]
            holding.time_try(began, 0, 60)
            now[0] += try_s
            holding.note_break(began)
            now[0] += 1
        with ThreadPoolExecutor(1) as other:
            return other.submit(holding.await_turn, now[0], lambda _: None).result()

    assert is_another_let_by_after(0.01)
    assert not is_another_let_by_after(5)
