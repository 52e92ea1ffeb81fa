"""A fork while another thread is in OpenSSL, whose locks the child would inherit."""

import os
import socket
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import PATIENCE_S

from vatkeep._transport import Address, _Link


def fork() -> None:
    if not (child := os.fork()):
        os._exit(0)
    os.waitpid(child, 0)


def test_a_fork_waits_for_a_step_of_tls_but_not_for_the_network(monkeypatch: pytest.MonkeyPatch) -> None:
    entered, left = threading.Event(), threading.Event()

    def step(_: object) -> None:
        entered.set()
        time.sleep(0 if left.is_set() else 0.5)
        if left.is_set():
            raise ssl.SSLEOFError
        left.set()
        raise ssl.SSLWantReadError

    for kind in (ssl.SSLObject, ssl.SSLSocket):
        monkeypatch.setattr(kind, "do_handshake", step)
    with socket.create_server(("127.0.0.1", 0)) as silent, ThreadPoolExecutor() as threads:
        link = _Link(Address(True, *silent.getsockname()), ssl.create_default_context())
        link.timeout = PATIENCE_S
        connecting = threads.submit(link.connect)
        assert entered.wait(PATIENCE_S)
        fork()
        assert left.is_set()
        fork()
        link.break_off()
        assert isinstance(connecting.exception(PATIENCE_S), ssl.SSLEOFError)


def test_no_thread_that_has_been_in_openssl_ends(monkeypatch: pytest.MonkeyPatch) -> None:
    """As it ended it would take a lock of OpenSSL's, at a moment that no fork can wait for."""
    entered = []

    def step(_: object) -> None:
        entered.append(threading.current_thread())
        raise ssl.SSLEOFError

    monkeypatch.setattr(ssl.SSLObject, "do_handshake", step)
    with socket.create_server(("127.0.0.1", 0)) as silent, ThreadPoolExecutor() as threads:
        link = _Link(Address(True, *silent.getsockname()), ssl.create_default_context())
        link.timeout = PATIENCE_S
        assert isinstance(threads.submit(link.connect).exception(PATIENCE_S), ssl.SSLEOFError)
    assert [thread.is_alive() for thread in entered] == [True]


def test_a_finalizer_can_use_tls_on_its_thread_and_at_the_exit() -> None:
    program = """if True:
        from vatkeep._openssl import run
        class Last:
            def __del__(self, run=run): run(print, "last")
        run(run, print, "within")
        last = Last()
    """
    ran = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=PATIENCE_S, check=True)
    assert ran.stdout.split() == [b"within", b"last"]
