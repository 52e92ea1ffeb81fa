"""How every client library spares a kernel that is behind, and what it then tells its caller."""

import time
from contextlib import ExitStack
from itertools import pairwise

import pytest
from cluster import PATIENCE_S, eventually
from drive import COMMANDS, Driver
from port import Port, failure
from test_scenarios import fails, results

from vatkeep import Ref

pytestmark = pytest.mark.parametrize("language", COMMANDS)
TARGET = Ref("0" * 32)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def connect(stack, language, timeout_s=PATIENCE_S):
    port = Port(stack)
    client = Driver(stack, language, [port.address], timeout_s)
    eventually(lambda: not begin(client, "first").exception())
    port.tries.clear()
    return port, client


def begin(client, name, key=None, filler=""):
    return client.begin("call", TARGET, "pay", [name, filler], key)


def refuse_each(port, times):
    busy = failure("Busy", "in_doubt")
    port.answer = lambda it: busy if port.names().count(it.name) <= times else {"result": it.name}


def test_repeats_come_no_faster_than_answers_and_a_trickle(stack, language):
    # At the trickle's rate they need 2 s. One that was meant for rare evictions would need 18.
    port, client = connect(stack, language, timeout_s=14)
    refuse_each(port, 6)
    began = time.monotonic()
    assert results([begin(client, name) for name in range(60)]) == list(range(60))
    assert len({it.key for it in port.tries}) == 60
    # Each call has a first try, and lets one repeat go when it ends.
    for count, it in enumerate(port.tries):
        assert count <= 2 * 60 + 250 * (it.at - began)


def test_the_pauses_between_repeats_grow_and_differ(stack, language):
    port, client = connect(stack, language)
    refuse_each(port, 9)
    results([begin(client, name) for name in range(16)])
    shares = []
    for name in range(16):
        pauses = [b - a for a, b in pairwise(it.at for it in port.tries if it.name == name)]
        shares += [pause / (0.005 * 2**nth) for nth, pause in enumerate(pauses) if nth >= 6]
    # A busy machine can only make them longer.
    assert 0.49 < min(shares) < 0.95


def test_a_refusal_that_has_not_read_the_key_leaves_the_call_in_doubt(stack, language):
    port, client = connect(stack, language, timeout_s=1)
    for last, told in [("Busy", "OutcomeUnknown"), ("Threw", "Rejected")]:
        answers = [failure("Busy", "in_doubt")]
        port.answer = lambda _, first=answers, last=last: (
            first.pop() if first else failure(last, "did_not_run")
        )
        with fails(f"{told} \\w+ in_doubt"):
            client.call(TARGET, "pay")


def test_a_call_that_was_held_to_the_end_did_not_run_unless_its_key_was_saved(stack, language):
    port, client = connect(stack, language, timeout_s=3)
    port.reads.clear()
    written = begin(client, "written")
    time.sleep(2)
    fresh, saved = begin(client, "fresh"), begin(client, "saved", "key")
    look_up = client.begin("outcome", TARGET, "key")
    assert str(written.exception()).startswith("OutcomeUnknown")
    assert str(fresh.exception()).startswith("Refused TimedOut did_not_run")
    assert str(saved.exception()).startswith("OutcomeUnknown TimedOut in_doubt")
    assert str(look_up.exception()).startswith("OutcomeUnknown TimedOut in_doubt")
    port.reads.set()
    assert client.call(TARGET, "pay", "after") == "after"
    assert {"fresh", "saved", None}.isdisjoint(port.names())


def test_under_a_standing_delay_new_calls_pass_old_ones_and_each_is_told_the_truth(stack, language):
    if language == "python":
        pytest.skip("a thread has one request open, so no queue can stand")
    port, client = connect(stack, language, timeout_s=4)
    port.bytes_a_second = 400_000
    calls = []
    for name in range(2000):
        calls.append(begin(client, name, f"key{name}" if name % 10 == 0 else None, "x" * 4000))
        time.sleep(0.002)
    told = [str(call.exception() or "done") for call in calls]
    port.bytes_a_second = float("inf")
    assert client.call(TARGET, "pay", 2000) == 2000
    refused = {name for name, text in enumerate(told) if text.startswith("Refused")}
    assert len(refused) > 500
    assert refused.isdisjoint([*port.names(), *range(0, 2000, 10)])
    assert any(told[name].startswith("Refused Busy did_not_run") for name in refused)
    assert "done" in told[1500:]


@pytest.mark.parametrize("cause", ["stall", "long request"])
def test_one_long_wait_sheds_nothing(stack, language, cause):
    port, client = connect(stack, language)
    port.bytes_a_second = 100_000
    if cause == "stall":
        port.reads.clear()
    calls = [begin(client, 0, filler="" if cause == "stall" else "x" * 280_000)]
    for name in range(1, 26):
        time.sleep(0.1)
        calls.append(begin(client, name))
    port.reads.set()
    assert results(calls) == list(range(26))
    # One that had been shed would have been passed by all of the next second's. Threads have no order.
    assert language == "python" or all(abs(place - name) < 5 for place, name in enumerate(port.names()))
    assert len(port.tries) <= 26 + (language == "python")


def test_a_refusal_need_not_read_the_arguments(stack, language, monkeypatch):
    monkeypatch.setenv("TRACEPARENT", f"00-{'ab' * 16}-{'cd' * 8}-01")
    port, _ = connect(stack, language)
    ends = {(*fields[:2], *fields[-2:]) for fields in port.fields}
    assert ends == (set() if language == "python" else {("id", "op", "traceparent", "args")})


def test_a_restored_kernel_cannot_say_that_a_saved_key_did_not_run(stack, language):
    port, client = connect(stack, language, timeout_s=1)
    restored = {"restored": {"from": 1_700_000_000_000, "at": 1_700_000_600_000}}
    port.answer = lambda it: {"result": it.name} | restored
    assert client.call(TARGET, "pay", 7, key="saved") == 7

    port.answer = lambda _: failure("Threw", "did_not_run") | restored
    with fails("Rejected Threw did_not_run"):
        client.call(TARGET, "pay")
    with fails("Rejected Threw in_doubt"):
        client.call(TARGET, "pay", key="saved")
    with fails("Rejected Threw in_doubt"):
        client.do("outcome", TARGET, "saved")

    port.answer = lambda _: failure("Threw", "ran") | restored
    with fails("Rejected Threw ran"):
        client.call(TARGET, "pay", key="saved")

    port.answer = lambda _: failure("Busy", "did_not_run") | restored
    with fails("OutcomeUnknown \\w+ in_doubt"):
        client.call(TARGET, "pay", key="saved")
    with fails("OutcomeUnknown Busy in_doubt"):
        client.do("outcome", TARGET, "saved")
