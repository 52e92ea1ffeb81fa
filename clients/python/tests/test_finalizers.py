"""A finalizer may make a call at any moment, on any thread."""

import subprocess
import sys

import pytest
from cluster import PATIENCE_S


def output(program: str) -> list[str]:
    command = [sys.executable, "-c", f"if True:{program}"]
    return subprocess.run(
        command, capture_output=True, timeout=PATIENCE_S, check=True, text=True
    ).stdout.split()


def test_a_step_of_tls_can_begin_at_any_line_of_another_or_within_a_fork() -> None:
    program = """
        import os, sys
        os.register_at_fork(before=lambda: run(int))
        from vatkeep._openssl import run
        def interrupt(frame, *_):
            if frame.f_code is run.__code__:
                run(int)
                return interrupt
        sys.settrace(interrupt)
        run(int)
        if not os.fork():
            os._exit(run(int))
        print(os.wait()[1])
    """
    assert output(program) == ["0"]


def test_a_step_that_fails_keeps_nothing_of_its_callers_alive() -> None:
    program = """
        import contextlib, gc
        from vatkeep._openssl import run
        gc.disable()
        class Session:
            def __init__(self):
                with contextlib.suppress(ValueError):
                    run(int, "no number")
            def __del__(self): print("ended")
        Session()
        print("after")
    """
    assert output(program) == ["ended", "after"]


@pytest.mark.parametrize("is_locked", [False, True])
def test_a_call_at_the_exit_needs_no_other_thread(is_locked: bool) -> None:
    program = f"""
        import socket, threading, vatkeep
        class Session:
            def __init__(self):
                self.closed = socket.socket()
                self.closed.bind(("127.0.0.1", 0))
                self.client = vatkeep.Client("%s:%d" % self.closed.getsockname(), timeout_s=0.1)
            def __del__(self):
                try:
                    self.client.revoke(vatkeep.Ref("0" * 32))
                except vatkeep.Refused as error:
                    self.client.close()
                    print(error.code)
        session = Session()
        if {is_locked}:
            # As a thread that the exit stops may leave it.
            threading.Thread(target=session.client._transport._changed.acquire).start()
    """
    assert output(program) == ["Unavailable"]
