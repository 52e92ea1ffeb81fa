"""Errors. The class says what a caller may do next, and `code` says why."""

from enum import Enum
from typing import Any


class Effect(Enum):
    """What became of the call."""

    DID_NOT_RUN = "did_not_run"
    RAN = "ran"
    IN_DOUBT = "in_doubt"


class Error(Exception):
    """`key` is the call's idempotency key, and `data` is what its program threw besides the message."""

    def __init__(
        self,
        code: str,
        effect: Effect,
        message: str,
        key: str | None = None,
        data: Any = None,
        state_lost: bool | None = None,
    ) -> None:
        super().__init__(code, effect, message, key, data, state_lost)
        self.code = code
        self.effect = effect
        self.message = message
        self.key = key
        self.data = data
        self.state_lost = state_lost

    def __str__(self) -> str:
        return f"{self.code} ({self.effect.value.replace('_', ' ')}): {self.message}"


class Rejected(Error):
    """The call's final outcome. Asking again gives the same one. Check `effect` before undoing anything."""


class Refused(Error):
    """Nothing ran, by this request or by an earlier one for the same call under its key."""


class OutcomeUnknown(Error):
    """The call may have run, or may still. Repeat it under `key`, or look that key up."""
