"""Web servers that fork in C, or swap threads for greenlets, after a program has been loaded."""

import subprocess
import sys

import pytest
from cluster import PATIENCE_S, Cluster

# As when uWSGI forks.
NO_HOOKS = "import os; os.register_at_fork = lambda **_: None"
LOADING = """
import os, sys, vatkeep
probe = vatkeep.Ref(sys.argv[2])
client = vatkeep.Client(sys.argv[1], timeout_s=20)
def echo(name):
    for number in range(50):
        text = f"{name} {number}"
        assert client.call(probe, "echo", {"text": text})["text"] == text
"""


def run(address: str, token: str, *parts: str) -> None:
    subprocess.run([sys.executable, "-c", "\n".join(parts), address, token], timeout=PATIENCE_S, check=True)


@pytest.mark.parametrize("is_tls", [False, True])
def test_workers_that_ran_no_hook_get_their_own_answers(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_tls: bool
) -> None:
    probe, address = cluster.deploy_probe(), cluster.address(0)
    if is_tls:
        address, authority = cluster.serve_tls(0)
        monkeypatch.setenv("VATKEEP_CA", str(authority))
    forking = """if True:
        import signal
        echo("loading")
        for name in "abcd":
            if not os.fork():
                signal.alarm(60)
                echo(name)
                sys.exit()
        echo("parent")
        assert [os.wait()[1] for _ in range(4)] == [0] * 4
    """
    run(address, probe.token, NO_HOOKS, LOADING, forking)


def test_a_worker_that_ran_no_hook_leaves_its_parents_connections_alone() -> None:
    program = """if True:
        import socket
        from vatkeep._transport import Address, _Link
        server = socket.create_server(("127.0.0.1", 0))
        link = _Link(Address(False, *server.getsockname()), None)
        link.connect()
        if not os.fork():
            link.break_off()
            os._exit(0)
        os.wait()
        link.sock.sendall(b"!")
        assert server.accept()[0].recv(1) == b"!"
    """
    run("", "", NO_HOOKS, program)


@pytest.mark.parametrize("loading", ["", "echo('loading'); client.close()"])
def test_greenlets_call_under_tls_though_the_library_was_loaded_before_them(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, loading: str
) -> None:
    probe = cluster.deploy_probe()
    address, authority = cluster.serve_tls(0)
    monkeypatch.setenv("VATKEEP_CA", str(authority))
    patching = """if True:
        import gevent.monkey
        gevent.monkey.patch_all()
        gevent.joinall([gevent.spawn(echo, name) for name in "ab"], raise_error=True)
    """
    run(address, probe.token, LOADING, loading, patching)


def test_a_greenlet_that_waits_under_tls_lets_the_others_run() -> None:
    program = """if True:
        import ssl
        from vatkeep._transport import Address, _Link
        trust = ssl.create_default_context()
        import gevent.monkey
        gevent.monkey.patch_all()
        import socket
        server = socket.create_server(("127.0.0.1", 0))
        link = _Link(Address(True, *server.getsockname()), trust)
        link.timeout = 30
        connecting = gevent.spawn(link.connect)
        silent = server.accept()[0]
        assert silent.recv(1) and not connecting.ready()
    """
    run("", "", program)


def test_no_thread_of_the_library_waits_to_run_as_uwsgi_forks(cluster: Cluster) -> None:
    forking = """if True:
        import ctypes, functools, operator, types
        master = os.getpid()
        is_worker = lambda: int(os.getpid() != master)
        sys.modules["uwsgi"] = types.SimpleNamespace(worker_id=is_worker, mule_id=int)
        echo("loading")
        # As uWSGI does, this keeps the interpreter's lock from its work until the fork.
        libc = ctypes.PyDLL(None)
        steps = [functools.partial(libc.sleep, 2), libc.fork, functools.partial(libc.alarm, 5)]
        _, worker, _ = map(operator.methodcaller("__call__"), steps)
        if not worker:
            echo("worker")
            os._exit(not client._transport._is_watched)
        libc.alarm(0)
        assert os.wait()[1] == 0
    """
    run(cluster.address(0), cluster.deploy_probe().token, LOADING, forking)


LEADERLESS = """
import contextlib, socket, eventlet, vatkeep
unserved = [socket.socket(), socket.socket()]
for copy in unserved:
    copy.bind(("127.0.0.1", 0))
client = vatkeep.Client(["%s:%d" % copy.getsockname() for copy in unserved], timeout_s=1)
def call():
    with contextlib.suppress(vatkeep.Refused):
        client.call(vatkeep.Ref("a" * 32), "echo")
"""


def test_a_client_from_before_eventlets_patch_waits_for_a_leader() -> None:
    run("", "", LEADERLESS, "eventlet.monkey_patch(); call()")


def test_a_client_that_called_before_eventlets_patch_waits_for_a_leader() -> None:
    run("", "", LEADERLESS, "import signal; signal.alarm(20); call(); eventlet.monkey_patch(); call()")
