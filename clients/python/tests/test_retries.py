"""How the client retries, against scripted answers and a clock that only sleeping moves."""

import socket
import sys
import time
from collections.abc import Iterable
from itertools import chain, repeat

import pytest

from vatkeep import Client, Effect, Error, OutcomeUnknown, Ref, Refused, Rejected
from vatkeep._transport import Address, Answer, Transport, _Link


def failure(status: int, code: str, effect: Effect = Effect.DID_NOT_RUN) -> Answer:
    return Answer(
        status, {"error": {"code": code, "effect": effect.value, "message": "", "retry": status != 422}}
    )


def call_until_it_fails(
    patch: pytest.MonkeyPatch, answers: Iterable[Answer], key: str | None = None
) -> tuple[Error, list[float]]:
    """Returns the error, and each pause between two tries."""
    pauses: list[float] = []
    script = iter(answers)
    patch.setattr(time, "sleep", pauses.append)
    patch.setattr(time, "monotonic", lambda: sum(pauses))
    patch.setattr(Transport, "exchange", lambda *_: next(script))
    with pytest.raises(Error) as raised:
        Client(["127.0.0.1:1"], timeout_s=60).call(Ref("0" * 32), "pay", key=key)
    return raised.value, pauses


def test_a_busy_kernel_is_asked_seldom_and_never_past_the_time_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    error, pauses = call_until_it_fails(monkeypatch, repeat(failure(429, "Busy")))
    assert isinstance(error, Refused)
    assert 15 <= len(pauses) <= 36
    assert sum(pauses) == pytest.approx(60)


def test_a_kernel_that_is_failing_over_is_asked_soon(monkeypatch: pytest.MonkeyPatch) -> None:
    answers = [failure(429, "Busy")] * 11 + [failure(503, "Unavailable"), failure(422, "Threw")]
    _, pauses = call_until_it_fails(monkeypatch, answers)
    assert pauses[-1] <= 0.3 < pauses[-2]


@pytest.mark.parametrize("first_try", [Effect.DID_NOT_RUN, Effect.IN_DOUBT])
@pytest.mark.parametrize("code", ["PeerRestarted", "Threw"])
def test_a_call_that_did_not_run_is_in_doubt_if_an_earlier_try_was(
    monkeypatch: pytest.MonkeyPatch, first_try: Effect, code: str
) -> None:
    answers = [failure(503, "Interrupted", first_try), failure(422, code)]
    error, _ = call_until_it_fails(monkeypatch, answers)
    assert isinstance(error, Rejected)
    assert error.effect is first_try


@pytest.mark.parametrize("effect", [Effect.DID_NOT_RUN, Effect.IN_DOUBT])
def test_a_key_that_the_caller_chose_is_in_doubt_unless_the_kernel_has_read_it(
    monkeypatch: pytest.MonkeyPatch, effect: Effect
) -> None:
    away = failure(503, "Unavailable", effect)
    assert isinstance(call_until_it_fails(monkeypatch, repeat(away), "saved")[0], OutcomeUnknown)
    error, _ = call_until_it_fails(monkeypatch, repeat(away))
    assert (type(error), error.effect) == (
        Refused if effect is Effect.DID_NOT_RUN else OutcomeUnknown,
        effect,
    )
    busy = chain([away], repeat(failure(429, "OutboxFull")))
    assert isinstance(call_until_it_fails(monkeypatch, busy, "saved")[0], Refused)


@pytest.mark.parametrize(("status", "code"), [(307, "NotLeader"), (503, "Unavailable"), (410, "UrlRevoked")])
def test_a_refusal_that_may_answer_a_proxys_repeat_leaves_the_call_in_doubt(
    monkeypatch: pytest.MonkeyPatch, status: int, code: str
) -> None:
    answers = chain([failure(status, code, Effect.IN_DOUBT)], repeat(failure(503, "Unavailable")))
    assert isinstance(call_until_it_fails(monkeypatch, answers)[0], OutcomeUnknown)


def test_a_request_that_is_given_up_is_not_left_for_the_system_to_deliver() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        transport = Transport([f"127.0.0.1:{server.getsockname()[1]}"], None)
        assert transport.exchange("POST", "/", b"[]", 0.05).body["error"]["code"] == "Interrupted"
        with server.accept()[0] as far, pytest.raises(ConnectionResetError):
            b"".join(iter(lambda: far.recv(4096), b""))


@pytest.mark.parametrize("code", ["BadRequest", "TooLarge", "NoSuchRoute"])
def test_a_malformed_repeat_is_in_doubt_and_a_first_try_is_not(
    monkeypatch: pytest.MonkeyPatch, code: str
) -> None:
    answers = repeat(failure(400, code, Effect.IN_DOUBT))
    assert isinstance(call_until_it_fails(monkeypatch, answers, "saved")[0], OutcomeUnknown)
    assert isinstance(call_until_it_fails(monkeypatch, answers)[0], Refused)


def test_a_look_up_is_told_at_once_that_its_call_was_turned_back(monkeypatch: pytest.MonkeyPatch) -> None:
    answers = iter([failure(429, "QueueFull")])
    monkeypatch.setattr(Transport, "exchange", lambda *_: next(answers))
    with pytest.raises(Refused, match="QueueFull"):
        Client("127.0.0.1:1").outcome(Ref("0" * 32), "k")


@pytest.mark.parametrize(("text_bytes", "needed_s", "tries"), [(1, 7, 3), (1 << 20, 25, 1)])
def test_a_try_is_given_the_time_that_it_needs(
    monkeypatch: pytest.MonkeyPatch, text_bytes: int, needed_s: float, tries: int
) -> None:
    spent: list[float] = []

    def exchange(_self: object, _verb: str, _path: str, _body: bytes, timeout_s: float, *_: object) -> Answer:
        spent.append(min(timeout_s, needed_s))
        return (
            Answer(200, {"result": 1})
            if timeout_s > needed_s
            else failure(503, "Interrupted", Effect.IN_DOUBT)
        )

    monkeypatch.setattr(time, "monotonic", lambda: sum(spent))
    monkeypatch.setattr(Transport, "exchange", exchange)
    assert Client("127.0.0.1:1").call(Ref("0" * 32), "pay", "x" * text_bytes) == 1
    assert len(spent) == tries


def test_a_read_has_all_of_its_time_limit_in_one_try(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Transport, "exchange", lambda *given: Answer(200, {"result": given[4]}))
    assert Client("127.0.0.1:1", timeout_s=500).read(Ref("0" * 32), "report") >= 500


def test_no_try_is_given_much_more_than_the_time_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Transport, "exchange", lambda *given: Answer(200, {"result": given[4]}))
    assert Client("127.0.0.1:1", timeout_s=0.25).call(Ref("0" * 32), "pay") <= 0.75


def test_an_idle_connection_is_probed_within_seconds() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        link = _Link(Address(False, *server.getsockname()), None)
        link.connect()
        assert link.sock.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert link.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == 1
        link.close()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has this option")
def test_what_is_not_acknowledged_is_given_up_within_seconds() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        link = _Link(Address(False, *server.getsockname()), None)
        link.connect()
        with server.accept()[0] as far:
            far.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\n{"result":1}')
            assert link.exchange("POST", "/", b"[]", 30).status == 200
            assert link.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 10_000
        link.close()


@pytest.mark.parametrize(("try_s", "connect_s"), [(3, 3), (90, 5)])
def test_a_far_copy_is_given_time_to_connect(
    monkeypatch: pytest.MonkeyPatch, try_s: int, connect_s: int
) -> None:
    def connect(_host: str, _port: int, timeout_s: float, _: object) -> None:
        raise TimeoutError(f"after {float(timeout_s)} s")

    monkeypatch.setattr("vatkeep._sockets.connect", connect)
    answer = Transport(["127.0.0.1:1"], None).exchange("GET", "/", None, try_s)
    assert answer.body["error"]["message"].endswith(f"after {connect_s}.0 s")


def test_an_address_of_a_family_that_the_system_lacks_is_passed_over(monkeypatch: pytest.MonkeyPatch) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        target = server.getsockname()
        found = [(family, socket.SOCK_STREAM, 0, "", target) for family in (255, socket.AF_INET)]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
        link = _Link(Address.parse(f"127.0.0.1:{target[1]}"), None)
        link.connect()
        assert link.sock.getpeername() == target
        link.close()
