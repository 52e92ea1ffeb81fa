"""Uses any of the client libraries, through a small program in its language.

A driver's arguments are a time limit in milliseconds, a file of authorities or nothing, and addresses.
It reads lines of `[number, operation, ...arguments]`, does them side by side, and prints `[number, result,
null]` or `[number, data, [class, code, effect, message]]`. Values are in the gateway's JSON.
Its calls join the trace in $TRACEPARENT.

`scripts/test-clients` installs each library under $VATKEEP_DRIVERS.
"""

import os
import subprocess
import sys
import threading
from concurrent.futures import Future
from pathlib import Path

from cluster import PATIENCE_S, PROGRAM

from vatkeep import Ref
from vatkeep._values import dumps, loads

INSTALLED = os.environ["VATKEEP_DRIVERS"]
COMMANDS = {
    "rust": [Path(PROGRAM).parent / "examples/driver"],
    "python": [sys.executable, Path(__file__).with_name("python_driver.py")],
    "typescript": ["node", f"{INSTALLED}/typescript/driver.mjs"],
    "java": ["java", "-cp", f"{INSTALLED}/java:{INSTALLED}/java/*", "vatkeep.Driver"],
}


class Failed(Exception):
    def __init__(self, failure, data):
        super().__init__(" ".join(failure))
        self.data = data


class Driver:
    def __init__(self, stack, language, addresses, timeout_s=PATIENCE_S, authority="", under=()):
        command = [*under, *COMMANDS[language], str(int(1000 * timeout_s)), authority, *addresses]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)
        self.answers = []
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        # One that is killed may leave half a line.
        whole = (line for line in self.process.stdout if line.endswith(b"\n"))
        for number, value, failure in map(loads, whole):
            if failure:
                self.answers[number].set_exception(Failed(failure, value))
            else:
                self.answers[number].set_result(value)
        for answer in self.answers:
            answer.cancel()

    def begin(self, operation, *args):
        self.answers.append(Future())
        self.process.stdin.write(dumps([len(self.answers) - 1, operation, *args]) + b"\n")
        self.process.stdin.flush()
        return self.answers[-1]

    def do(self, operation, *args):
        return self.begin(operation, *args).result(2 * PATIENCE_S)

    def call(self, target, method, *args, key=None):
        return self.do("call", target, method, args, key)


class Banks:
    """An escrow at the first kernel and a ledger at each of the next two, set up by the typed methods."""

    def __init__(self, cluster, language, accounts, balance):
        self.hub, *self.drivers = (Driver(cluster, language, cluster.addresses(k)) for k in range(3))
        slots = [cluster.leader(kernel) for kernel in range(3)]
        self.escrow, *self.ledgers = (
            Ref(cluster.operate(slot, "vat", "deploy", vat, f"example:{vat}"))
            for slot, vat in zip(slots, ["escrow", "ledger", "ledger"], strict=True)
        )
        self.tellers = []
        for slot, driver, ledger in zip(slots[1:], self.drivers, self.ledgers, strict=True):
            assert driver.do("open_accounts", ledger, 1, accounts, balance) == accounts
            mandate = cluster.introduce(slot, driver.do("mandate", ledger, accounts, 2**62), slots[0])
            self.tellers.append(self.hub.do("connect", self.escrow, f"bank{len(self.tellers)}", mandate))
