"""Calls that are retried, under one idempotency key, until their outcome is known.

`Refused` is raised only if no try under the key ran, an earlier process's included. So a key that the caller
chose needs the kernel's word for it. Once a try may have run, a failure is `OutcomeUnknown`. A kernel that
was restored lately cannot give that word.
"""

import math
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from enum import Enum
from typing import Any, Final
from urllib.parse import quote, urlencode

from ._ages import Doubts, Restored, new_key
from ._errors import Effect, Error, OutcomeUnknown, Refused, Rejected
from ._pace import Holding, Room
from ._stream import PORTION_BYTES, try_all
from ._threads import PerProcess, for_each
from ._transport import LARGE_BODY_S, SMALL_BODY_BYTES, Transport
from ._values import REFS_PATH, Ref, dumps

# Each wait is short, so that a connection that has died unnoticed is soon replaced.
_WAIT_S = 1.0
# How much longer than its wait a first try is given. A try that runs out of time doubles it.
_OVERRUN_S = 2.0
# The last try's answer has this long past the time limit to come.
_LAST_OVERRUN_S = 0.5
# A call with no key cannot be found again, so it is waited for in one go.
_LONGEST_READ_S = 3600.0
_FIRST_BACKOFF_S = 0.005
_LAST_BACKOFF_S = 0.2
# Calls pile up while a kernel refuses them, and refusing quick retries would take nearly all of its time.
_LAST_BUSY_BACKOFF_S = 5.0
# Processes that are forked in C would all draw the same numbers from the usual one.
_JITTER = random.SystemRandom()
_REPEATS_AT_ONCE = 64
_MAX_REQUEST_BYTES = 4 << 20
# A delivery that fails with one of these changed nothing, but a proxy may have made an earlier one.
_TURNED_AWAY_NOW: Final = ("NotLeader", "Unavailable", "UrlRevoked")
# A try that fails with one of the rest changed nothing, but an earlier one may have.
_TURNED_AWAY: Final = (*_TURNED_AWAY_NOW, "UnknownUrl", "BadRequest", "TooLarge", "TooDeep", "NoSuchRoute")


class Pending(Enum):
    """The type of `PENDING`. `None` would not do, since a call may return it."""

    PENDING = "pending"


PENDING: Final = Pending.PENDING


class Client:
    """A client of one kernel, which threads may share. A forked process makes connections of its own.

    `addresses` are the kernel's copies. `timeout_s` bounds each method with all its retries, to within half a
    second; `None` waits for ever. `tls` says whom to trust at `https` addresses; the default is the system's
    authorities, and those in the file that `VATKEEP_CA` names. `traceparent` gives the W3C header of the
    code that calls, if any, so that each call joins its trace.

    `restored` is the last restore that an answer to this client has named. If a call's key was first used
    within it, an earlier try may have run and had another answer. It is set before that call returns.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout_s: float | None = 90.0,
        tls: ssl.SSLContext | None = None,
        traceparent: Callable[[], str | None] | None = None,
    ) -> None:
        self._last_transport = Transport([addresses] if isinstance(addresses, str) else addresses, tls)
        self._holding, self._refused = PerProcess(Holding), PerProcess(Room)
        self._doubts = Doubts()
        self.timeout_s = timeout_s
        self.restored: Restored | None = None
        self._traceparent = traceparent

    @classmethod
    def for_url(cls, url: str, *, tls: ssl.SSLContext | None = None) -> tuple["Client", Ref]:
        """A client of the kernel that a capability URL names, and that URL's reference."""
        return cls(url, tls=tls), Ref(url)

    @property
    def _transport(self) -> Transport:
        transport = self._last_transport = self._last_transport.for_present_threads()
        return transport

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def call(
        self, target: Ref, method: str, /, *args: object, key: str | None = None, repeatable: bool = False
    ) -> Any:
        """Calls a method and returns its result.

        Pass a `key` that you have saved if the call must not be repeated after this process restarts.
        If a restore has lost its key, a repeat fails as `KeyLost`. But one that is `repeatable`, as a payment
        with an ID is, runs again.
        """
        is_given = key is not None
        key = new_key() if key is None else key
        call = {"method": method, "body": dumps(args), "is_given": is_given, "is_aged": not repeatable}
        return self._request("POST", target, key=key, wait=True, **call)

    def call_all(self, target: Ref, method: str, calls: Iterable[Sequence[object]], /) -> list[Any]:
        """Makes a `repeatable` call with each list of arguments, thousands at a time and in any order.

        Returns each one's result, or the `Error` that `call` would have raised. Each is tried first over a
        stream, where one that waits holds up no other. If that try fails, it is repeated by itself under the
        same key, for up to `timeout_s`. Once so long passes with no outcome, no more are repeated. If the
        kernel served none of a stream's calls in either way, the rest are not sent.
        """
        results: list[Any] = []
        made: dict[int, tuple[str, bytes]] = {}
        long: list[int] = []
        failed: dict[int, bool] = {}
        heard, is_late = 0.0, False
        timeout_s = math.inf if self.timeout_s is None else self.timeout_s
        parent = self._traceparent() if self._traceparent else None
        head = dumps({"op": "call", "ref": target.token, "method": method, "traceparent": parent})[:-1]

        def lines() -> Iterator[tuple[int, bytes]]:
            for number, args in enumerate(calls):
                try:
                    key, body = made[number] = new_key(), dumps(args)
                except (TypeError, ValueError) as error:
                    results.append(_unanswered("BadRequest", str(error), None, False))
                    continue
                results.append(PENDING)
                if len(body) > PORTION_BYTES:
                    long.append(number)
                else:
                    yield number, b'%b,"id":%d,"key":"%b","args":%b}\n' % (head, number, key.encode(), body)

        def repeat(number: int) -> None:
            nonlocal heard, is_late
            (key, body), was_sent = made[number], number not in long
            if is_late:
                results[number] = _unanswered("TimedOut", why, key, was_sent)
                return
            call = {
                "method": method,
                "body": body,
                "is_given": was_sent,
                "doubted": failed.get(number, False),
            }
            try:
                results[number] = self._request("POST", target, key=key, wait=True, **call)
            except Error as error:
                results[number] = error
            if not isinstance(results[number], Refused | OutcomeUnknown):
                heard = time.monotonic()
            elif time.monotonic() - heard >= timeout_s:
                is_late = True

        unsent = lines()
        why = f"no call of its list had an outcome within {self.timeout_s} s"
        while True:
            with self._transport.own_link() as link:
                tried = try_all(link, unsent, results, timeout_s)
            for it in tried.overdue:
                results[it] = _unanswered("TimedOut", f"no outcome within {timeout_s} s", made[it][0], True)
            if not (failed := tried.failed) and not long:
                return results
            heard, is_late = time.monotonic(), False
            for_each(repeat, [*failed, *long], _REPEATS_AT_ONCE)
            has_none = failed and all(isinstance(results[it], Refused | OutcomeUnknown) for it in failed)
            if is_late and has_none and not tried.was_served:
                list(unsent)
                return [_unanswered("TimedOut", why, None, False) if it is PENDING else it for it in results]
            long.clear()

    def read(self, target: Ref, method: str, /, *args: object) -> Any:
        """Calls a method that changes nothing, with no key, so that the kernel stores nothing for it.

        It is repeated freely, so it may run more than once.
        """
        return self._request("POST", target, method=method, body=dumps(args))

    def outcome(self, target: Ref, key: str, *, wait: bool = True) -> Any:
        """The result of the call that had this key. Unless `wait`, an open call gives `PENDING`.

        Raises `Refused` if backpressure turned that call back. Only repeating the call will then run it.
        """
        return self._request("GET", target, key=key, wait=wait)

    def promise(self, promise: Ref, *, wait: bool = True) -> Any:
        """The value of a promise that a result held. Unless `wait`, an open one gives `PENDING`."""
        return self._request("GET", promise, wait=wait)

    def pin(self, url: Ref) -> None:
        """Keeps a URL past its lease, until it is revoked."""
        self._request("PUT", url)

    def revoke(self, url: Ref) -> None:
        """Ends one URL, and lets go of its reference. Revoking it again is no error."""
        self._request("DELETE", url)

    def _request(self, verb: str, target: Ref, **request: Any) -> Any:
        try:
            return self._insist(verb, target, **request)
        finally:
            self._holding.get().note_end()
            self._refused.get().admit()

    def _insist(
        self,
        verb: str,
        target: Ref,
        *,
        key: str | None = None,
        wait: bool = False,
        method: str = "",
        body: bytes | None = None,
        is_given: bool = False,
        is_aged: bool = False,
        doubted: bool = False,
    ) -> Any:
        """It is `doubted` from the start if an earlier try may have run, or may yet."""
        if len(body or b"") > _MAX_REQUEST_BYTES:
            raise _unanswered(
                "TooLarge", f"a request may take {_MAX_REQUEST_BYTES} bytes of JSON", key, is_given
            )
        overrun_s = LARGE_BODY_S if len(body or b"") > SMALL_BODY_BYTES else _OVERRUN_S
        if verb == "POST" and key is None:
            overrun_s = _LONGEST_READ_S
        is_prompt = overrun_s == _OVERRUN_S
        deadline = time.monotonic() + (math.inf if self.timeout_s is None else self.timeout_s)
        parent = self._traceparent() if self._traceparent and verb == "POST" else None
        # The kernel ignores one that is malformed, and HTTP could not carry it.
        parent = parent if parent and parent.isascii() and parent.isprintable() else None
        may_be_forgotten, may_be_repeat, may_be_lost = doubted, False, False
        doubted |= verb == "GET"
        first = self._doubts.first_try(target.token, key) if key and is_given and is_aged else None
        holding = self._holding.get()
        backoff_s = _FIRST_BACKOFF_S
        while True:
            if not holding.await_turn(deadline, self._transport.ping):
                why = f"the kernel read no request within {self.timeout_s} s"
                raise _unanswered("TimedOut", why, key, doubted or may_be_repeat or is_given)
            began = time.monotonic()
            left_s = max(0.0, deadline - began)
            wait_s = round(min(_WAIT_S, left_s), 3)
            query = {"key": key, "wait": wait_s if wait else None}
            path = REFS_PATH + target.token + (f"/{quote(method, safe='')}" if verb == "POST" else "")
            path += "?" + urlencode({name: value for name, value in query.items() if value is not None})
            allowed_s = min(wait_s + overrun_s, left_s + _LAST_OVERRUN_S)
            if is_prompt:
                holding.time_try(began, wait_s if wait else 0, allowed_s)
            status, answer = self._transport.exchange(verb, path, body, allowed_s, parent, first)
            match answer.get("restored"):
                case {"from": int(from_ms), "at": int(at_ms)}:
                    self.restored = Restored(from_ms, at_ms)
            if key and is_aged and first is None and _may_have_run(status, answer):
                first = began
                if is_given:
                    self._doubts.note(target.token, key, first)
            if answer.get("error", {}).get("code") == "Interrupted":
                holding.note_break(began)
            else:
                holding.note_answer(began)
            if time.monotonic() - began >= allowed_s:
                overrun_s *= 2
            if status == 200:
                return answer.get("result")
            if status == 202:
                if not wait:
                    return PENDING
                # Repeating the call, rather than looking it up, also covers backpressure met on its way.
                doubted, may_be_forgotten = True, verb == "POST"
                if time.monotonic() >= deadline:
                    raise _unanswered("TimedOut", f"no outcome within {self.timeout_s} s", key, doubted)
                continue
            error = answer["error"]
            code, effect, message = error["code"], Effect(error["effect"]), error["message"]
            may_be_lost |= "restored" in answer and (is_given or verb == "GET")
            if status == 422:
                # A kernel that was restored meanwhile takes a retry for a first try.
                if (may_be_forgotten or may_be_lost) and effect is Effect.DID_NOT_RUN:
                    effect = Effect.IN_DOUBT
                raise Rejected(code, effect, message, key, error.get("data"), error.get("state_lost"))
            if verb == "GET" and status == 429 and effect is Effect.DID_NOT_RUN:
                raise _unanswered(code, message, key, may_be_lost)
            doubted |= may_be_lost or (effect is not Effect.DID_NOT_RUN and code not in _TURNED_AWAY)
            may_be_forgotten = doubted and verb == "POST"
            # A kernel that has read the key speaks for every delivery.
            may_be_repeat &= code in _TURNED_AWAY
            may_be_repeat |= verb == "POST" and effect is not Effect.DID_NOT_RUN and code in _TURNED_AWAY_NOW
            if not error["retry"] or time.monotonic() >= deadline:
                doubted |= may_be_repeat or (is_given and code in _TURNED_AWAY)
                is_late = code == "Interrupted" and time.monotonic() >= deadline + _LAST_OVERRUN_S
                raise _unanswered("TimedOut" if is_late else code, message, key, doubted)
            backoff_s = min(backoff_s, _LAST_BUSY_BACKOFF_S if status == 429 else _LAST_BACKOFF_S)
            pause = time.sleep if status == 429 else self._transport.await_leader
            pause(max(0.0, min(backoff_s * _JITTER.uniform(0.5, 1.5), deadline - time.monotonic())))
            if status == 429:
                self._refused.get().wait(deadline - time.monotonic())
            backoff_s *= 2


def _may_have_run(status: int, answer: dict[str, Any]) -> bool:
    """Whether a try that has no outcome may have been admitted."""
    if status in (200, 202, 422):
        return status == 202
    return answer["error"]["effect"] != "did_not_run" and answer["error"]["code"] not in _TURNED_AWAY


def _unanswered(code: str, message: str, key: str | None, doubted: bool) -> Error:
    if doubted:
        return OutcomeUnknown(code, Effect.IN_DOUBT, message, key)
    return Refused(code, Effect.DID_NOT_RUN, message, key)
