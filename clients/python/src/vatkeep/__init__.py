"""The Python client for Vatkeep kernels."""

from ._ages import Restored, new_key
from ._client import PENDING, Client, Pending
from ._errors import Effect, Error, OutcomeUnknown, Refused, Rejected
from ._values import Pairs, Ref

__all__ = [
    "PENDING",
    "Client",
    "Effect",
    "Error",
    "OutcomeUnknown",
    "Pairs",
    "Pending",
    "Ref",
    "Refused",
    "Rejected",
    "Restored",
    "new_key",
]
