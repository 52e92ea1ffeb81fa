"""Python values to and from the gateway's JSON. Integers keep every digit, and `bytes` stay bytes."""

import base64
import json
import math
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

REFS_PATH = "/v1/refs/"
_URL = re.compile(rf"(?:.*{REFS_PATH})?([0-9a-fA-F]{{32}})")
_SIMPLE = (str, int)
_SPECIAL = re.compile(r"\$+(?:ref|bytes|map|float)")


@dataclass(frozen=True)
class Ref:
    """A reference to an object or promise, made from its capability URL or token.

    It is good at every copy of the kernel that gave it. The token is a secret, so `repr` leaves it out.
    """

    token: str = field(repr=False)

    def __post_init__(self) -> None:
        match = _URL.fullmatch(self.token.strip())
        if match is None:
            raise ValueError("a reference is a capability URL, or its token of 32 hex digits")
        object.__setattr__(self, "token", match[1].lower())


@dataclass(frozen=True)
class Pairs:
    """A map whose keys a `dict` could not hold."""

    items: list[tuple[Any, Any]]


def dumps(value: object) -> bytes:
    return json.dumps(_plain(value), separators=(",", ":"), ensure_ascii=False).encode()


def loads(text: bytes) -> Any:
    # Most texts have no special key, however it is escaped.
    return json.loads(text, object_hook=_rich if b"$" in text or b"\\u0024" in text else None)


def _plain(value: object) -> object:
    if isinstance(value, _SIMPLE):
        return value
    if isinstance(value, Ref):
        return {"$ref": value.token}
    if isinstance(value, bytes | bytearray):
        return {"$bytes": base64.b64encode(value).decode()}
    if isinstance(value, float) and not math.isfinite(value):
        return {"$float": "NaN" if math.isnan(value) else str(value)}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    if isinstance(value, Mapping):
        if all(isinstance(key, str) for key in value):
            return {"$" * _is_special(key) + key: _plain(item) for key, item in value.items()}
        value = Pairs(list(value.items()))
    if isinstance(value, Pairs):
        return {"$map": _plain(value.items)}
    return value


def _is_special(key: str) -> bool:
    return key.startswith("$") and _SPECIAL.fullmatch(key) is not None


def _rich(value: dict[str, Any]) -> object:
    if "$ref" in value:
        return Ref(value["$ref"]) if len(value) == 1 else _beside_reference(value)
    if "$bytes" in value:
        return base64.b64decode(value["$bytes"])
    if "$float" in value:
        return float(value["$float"])
    if "$map" in value:
        return Pairs([(key, item) for key, item in value["$map"]])
    return {_unescaped(key): item for key, item in value.items()}


def _unescaped(key: str) -> str:
    return key[1:] if _is_special(key) else key


def _beside_reference(value: dict[str, Any]) -> object:
    """A vat's tagged or flattened type has put a reference among other fields."""
    items = [(key, Ref(item)) if key == "$ref" else (_unescaped(key), item) for key, item in value.items()]
    return Pairs(items) if "$$ref" in value else dict(items)
