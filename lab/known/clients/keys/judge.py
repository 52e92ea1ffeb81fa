"""Judges the record of `run` by docs/reference/clients.md. A try is a dict; `sent` and `got` are its times, and `body` its answer, if any."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

ROOM = {"Busy", "OutboxFull", "QueueFull"}
PASSING = ROOM | {"NotLeader", "Unavailable", "Interrupted", "TimedOut", "UnknownKey", "UnknownUrl", "UrlRevoked", "KeyReused"}
LOSSES = {"PeerRestarted", "PeerRetired", "BadTarget", "NoSuchObject"}


def error(it):
    return (it.get("body") or {}).get("error", {})


def is_final(it):
    body = it.get("body") or {}
    return "result" in body or "error" in body and not error(it)["retry"] and error(it)["code"] not in PASSING - ROOM


def plain(body):
    """Without the addresses of URLs, and without what a library adds."""
    if "result" in body:
        desk = body["result"]["desk"]
        return {**body["result"], "desk": desk and desk["$ref"][-32:]}
    return body["error"]["code"], body["error"]["message"]


def may_follow(one, other):
    """Whether `one` can have reached the kernel after `other`."""
    if one["line"] and other["line"] and one["line"][0] == other["line"][0]:
        return one["line"] > other["line"]
    return one["got"] > other["sent"] or not one.get("body") or error(one).get("effect") == "in_doubt"


def judge(tries, histories, losses, reads, revoked, is_cramped):
    """`histories` has every log that a desk has had, by kernel. `losses` has the span of each restore, from its backup,
    and an empty span for a retirement.

    With `is_cramped`, the call that was to resolve a promise may have been refused.
    """
    tested, broken = Counter(), defaultdict(list)

    def claim(name, holds, *evidence):
        tested[name] += 1
        if not holds:
            broken[name].append(evidence)

    places = defaultdict(set)
    for kernel, logs in histories.items():
        for log in logs:
            twice = [tag for tag, count in Counter(log).items() if count > 1 and not tag.endswith(">") or count > 1 + len(losses)]
            claim("a key runs once", not twice, kernel, twice[:5])
            for place, tag in enumerate(log, 1):
                places[tag].add(place)
    kept = {tag for logs in histories.values() for tag in logs[-1]}
    by_key = defaultdict(list)
    for it in tries:
        by_key[it["key"]].append(it)

    for key, them in by_key.items():
        first = min(it["sent"] for it in them)
        last = max(it["got"] if it.get("body") else it["sent"] for it in them)
        is_whole = not any(first < end and last > start and start < end for start, end in losses)
        calls = [it for it in them if it["op"] == "call"]
        finals = [it for it in them if is_final(it)]
        for it in them:
            body, code, effect = it.get("body") or {}, error(it).get("code"), error(it).get("effect")
            claim("every request is answered", not it.get("hung"), it)
            if "result" in body:
                note = body["result"]
                is_own = note["tag"] == key + ">" * (it["method"] in ("forward", "relay")) or it["method"] == "subscribe"
                is_true = note["place"] in places.get(note["tag"], ()) and key in places
                claim("a result is its call's", is_own and is_true and not note["pad"].replace(note["tag"], ""), it)
                claim("what was confirmed is kept", key in kept or not is_whole, it)
            if code:
                own = {"throw": "Threw", "throw_later": "Threw", "subscribe": "Overdue"}.get(it["method"])
                cause = error(it)["message"].split()[0] if code == "Threw" and it["method"] == "relay" else code
                is_lost = losses and cause in LOSSES or is_cramped and cause in ROOM
                has_no_target = code == "BadTarget" and it["lane"] == "gate" and is_cramped
                claim("an error has a cause", code in PASSING or code == own or is_lost or has_no_target, it)
                claim("a URL stays", code not in ("UnknownUrl", "UrlRevoked") or it["url"] in revoked or losses, it)
                claim("a key is not reused", code != "KeyReused", it)
            if effect == "ran":
                claim("what is said to have run did", key in places, it)
            if effect == "did_not_run" and (is_whole or it["by"] in ("rust", "python") and it["op"] == "call" and len(calls) == 1):
                later = [other for other in calls if other is not it and may_follow(other, it)]
                claim("what is said not to have run did not", key not in places or later and not is_final(it), it, them)
            if not is_whole:
                continue
            earlier = [other for other in them if other.get("body") and other["got"] < it["sent"]]
            if any(map(is_final, earlier)):
                is_stale = "pending" in body or code == "UnknownKey" or code in ROOM and effect == "did_not_run"
                claim("no answer is stale", not is_stale, it, them)
            if any("pending" in other["body"] for other in earlier):
                claim("a pending key is known", code != "UnknownKey", it, them)
            if it["by"] == "last" and it["url"] not in revoked:
                claim("a key that ran has an outcome", is_final(it) or key not in places, it, them)
        if is_whole and finals:
            claim("a key has one outcome", all(plain(it["body"]) == plain(finals[0]["body"]) for it in finals), finals)
        if is_whole and calls and calls[0]["url"] in revoked:
            revocation = revoked[calls[0]["url"]]
            if revocation.get("body", {}).get("done"):
                after = [it for it in them if not may_follow(revocation, it)]
                claim("a revoked URL gives nothing", all(error(it) and not is_final(it) for it in after if it.get("body")), revocation, them)
                claim("a revoked URL runs nothing", key not in places or any(it not in after for it in calls), revocation, them)

    lanes = defaultdict(list)
    for key, them in by_key.items():
        calls = [it for it in them if it["op"] == "call"]
        is_whole = not any(them[0]["sent"] < end for _, end in losses)
        if len(calls) == 1 and calls[0]["line"] and len(places.get(key, ())) == 1 and (is_whole or calls[0].get("body")):
            if is_whole or not any(calls[0]["sent"] < end and calls[0]["got"] > start for start, end in losses):
                lanes[calls[0]["line"][0], calls[0]["lane"]].append((calls[0]["line"], min(places[key]), calls[0]))
    for lane in lanes.values():
        for one, two in itertools.pairwise(sorted(lane, key=lambda it: it[0])):
            claim("calls to one object run in line order", one[1] < two[1], one, two)

    shown = sorted((it["got"], it["body"]["result"]["place"]) for it in tries if it["method"] == "note" and it["lane"] == "home" and "result" in (it.get("body") or {}))
    floors = list(itertools.accumulate((place for _, place in shown), max))
    for sent, got, last in reads:
        if got < min((end for _, end in losses), default=math.inf) and not any(got > start for start, _ in losses):
            place = bisect.bisect_left(shown, (sent,))
            claim("no read is stale", not place or last >= floors[place - 1], sent, last)
    return tested, broken
