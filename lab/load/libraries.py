"""Makes a kernel's calls through the four client libraries, which `scripts/test-clients load` installs."""

import json
import threading
import zlib
from contextlib import ExitStack
from typing import Any

from drive import COMMANDS, Driver, Failed
from net import Kernel, Ref
from vatkeep._values import dumps, loads


class Libraries:
    def __init__(self, kernel: Kernel, seconds: int) -> None:
        addresses = [f"http://{it.ip}:{it.port + 1}" for it in kernel.copies]
        # The drivers end with the load's namespace.
        self.drivers = {language: Driver(ExitStack(), language, addresses, seconds) for language in COMMANDS}
        self.lock = threading.Lock()

    def language(self, key: str) -> str:
        """A key stays with one library, since each words its errors in its own way."""
        return list(self.drivers)[zlib.crc32(key.encode()) % len(self.drivers)]

    def ask(self, language: str, target: Ref, method: str, *args: Any, key: str | None) -> dict:
        """Calls once, and leaves any repeats to the library. Returns a body like the port's."""
        try:
            body = {
                "result": self.do(language, "call", *loads(json.dumps([target, method, args, key]).encode()))
            }
        except Failed as failure:
            _, code, effect, message = str(failure).split(" ", 3)
            error = {"code": code, "effect": effect, "message": message, "retry": False}
            body = {"error": error | {"data": failure.data}}
        if restored := self.do(language, "restored"):
            body["restored"] = restored
        return json.loads(dumps(body))

    def do(self, language: str, *line: Any) -> Any:
        with self.lock:
            answer = self.drivers[language].begin(*line)
        return answer.result()
