"""The judge's claims about cores, payrolls, loaded files and the terms of payments."""

from collections import Counter, defaultdict
from typing import Any

CORE_ACCOUNT = 200


def answered(judge: Any, method: str, vat: str) -> list[tuple[dict, Any]]:
    ops = (op for op in judge.by_method[method] if op["vat"] == vat and op["body"].get("result"))
    return [(op, op["body"]["result"]) for op in ops]


def terms(judge: Any) -> None:
    for op, it in answered(judge, "pay", "bank"):
        if it["outcome"] == "committed" and "queue" not in op["args"][0]:
            for line in judge.lines.get(it["id"], []):
                is_same = line.get("reference") == it.get("reference") == op["args"][0].get("reference")
                judge.claim("committed is said only of the reference that was paid", is_same, op, line)
    accepts, expiries = defaultdict(list), {}
    for op in judge.ops:
        if op["method"] == "accept":
            accepts[op["args"][1]].append(op)
        elif op["method"] == "request":
            expiries[f"request~{op['kernel']}~{op['args'][0]['id']}"] = op["args"][0]["expires"]
    for id in expiries.keys() & judge.lines.keys():
        is_timely = any(op["wall"] <= expiries[id] or judge.skewed(op.get("t1", 0)) for op in accepts[id])
        judge.claim("a request is paid only if it was accepted in time", is_timely, id, *accepts[id])
    for op, it in answered(judge, "request", "bank"):
        if it["state"] == "expired" and not judge.skewed(op["t1"]):
            judge.claim("nothing expires early", judge.wall_ms(op["t1"]) + 5 >= it["terms"]["expires"], op)


def cores(judge: Any) -> None:
    orders, feeds = defaultdict(list), defaultdict(lambda: defaultdict(dict))
    for op in (op for op in judge.ops if (op["vat"], op["method"]) == ("core", "pay")):
        orders[op["args"][0]["id"]].append(op["args"][0])
    for op, page in answered(judge, "follow", "core"):
        for row in page["rows"]:
            feeds[op["kernel"]][row["direction"], row["key"]].setdefault(row["event"], row)
    limit = judge.joint({"t0": 0, "t1": float("inf")})
    for name, feed in feeds.items():
        for (direction, _), rows in feed.items():
            ends = rows.keys() - {"offered"}
            judge.claim("an offer has one end under its key", len(ends) == 1, name, rows, limit=limit)
            for row in (it for it in rows.values() if "details" in it and it["id"] in orders):
                sent = [(it["amount"], it["details"]) for it in orders[row["id"]]]
                judge.claim("details arrive as they were sent", (row["amount"], row["details"]) in sent, row)
            if direction == "out" and (row := rows.get("released")):
                judge.claim("what a payer's core releases is never paid", not judge.legs(row["id"]), row)
            if direction == "in" and "deadline" in (row := rows.get("committed", {})):
                wish = rows.get("offered", {}).get("details", {}).get("remittance")
                is_accepted = wish == "accept" or (wish == "late" and judge.skewed(float("inf")))
                judge.claim("a core gets only what it accepted in time", is_accepted, name, rows)
        commits = Counter(
            (row["id"], row["amount"] * (1 if direction == "in" else -1))
            for (direction, _), rows in feed.items()
            if (row := rows.get("committed"))
        )
        own = (it for it in judge.state["banks"][name]["lines"] if it["account"] == CORE_ACCOUNT and it["id"])
        lines = Counter((it["id"], it["amount"]) for it in own)
        differences = commits - lines, lines - commits
        judge.claim(
            "a feed's commits are its account's lines", commits == lines, name, differences, limit=limit
        )
    for op, states in answered(judge, "answer", "core"):
        for verdict, state in zip(op["args"][0], states, strict=True):
            if state in ("committed", "released"):
                rows = feeds[op["kernel"]]["in", verdict["key"]]
                judge.claim("`answer` gives the end that the feed has", state in rows, op, rows, limit=limit)
    offers = {
        it["id"]: it["details"]
        for feed in feeds.values()
        for rows in feed.values()
        if "committed" in rows and (it := rows.get("offered"))
    }
    for op, it in answered(judge, "pay", "core"):
        details = op["args"][0]["details"]
        if it["outcome"] == "committed":
            is_same = offers.get(it["id"]) == details
            judge.claim("committed is said only of the details that were paid", is_same, op, limit=limit)
        elif it.get("code") in ("AC04", "no_core", "no_bank"):
            is_true = (it["code"], details["remittance"]) == ("AC04", "decline")
            judge.claim("a refund has its true reason", is_true, op)


def payrolls(judge: Any) -> None:
    paid = defaultdict(Counter)
    for id, lines in judge.lines.items():
        if (name := id.rpartition("/")[0]) in judge.payrolls:
            paid[name].update((it["ledger"], it["account"]) for it in lines if it["amount"] > 0)
    for name, payees in paid.items():
        twice = [it for it, count in payees.items() if count > 1]
        judge.claim("a payroll pays no account twice", not twice, name, twice)
    for name, sendings in judge.payrolls.items():
        listed = {tuple(payee) for it in sendings for payee in it["payees"]}
        judge.claim("money moves only when asked", paid[name].keys() <= listed, name)
        for it in (it for it in sendings if it.get("report")):
            failed = {problem["line"] for problem in it["report"]["problems"]}
            called_paid = [tuple(payee) for line, payee in enumerate(it["payees"], 2) if line not in failed]
            is_true = len(called_paid) == it["report"]["paid"] and all(paid[name][to] for to in called_paid)
            judge.claim("a row that is called paid is paid", is_true, name, it["text"], limit=judge.joint(it))
        called_new = sum(it["report"]["paid_now"] for it in sendings if it.get("report"))
        judge.claim("a row is called newly paid once", called_new <= paid[name].total(), name, called_new)


def loads(judge: Any) -> None:
    for name, bank in judge.state["banks"].items():
        openings = Counter()
        for line in (it for it in bank["lines"] if not it["id"]):
            openings[line["account"]] += line["amount"]
        given, is_open = defaultdict(set), {it["account"] for it in bank["balances"]}
        for it in (it for it in judge.loads if it["kernel"] == name):
            failed = {problem["line"] for problem in (it.get("report") or {}).get("problems", [])}
            is_whole = it.get("report") and it["report"]["loaded"] + len(failed) == len(it["rows"])
            for line, row in enumerate(it["rows"], 2):
                account, balance = row["account"], round(100 * float(row["balance"]))
                given[account].add(balance)
                if is_whole and line not in failed:
                    is_so = account in is_open and openings[account] == balance
                    judge.claim("a row that is called loaded has its balance", is_so, name, row, it["text"])
        for account in given.keys() & is_open:
            judge.claim("a file opens an account once", openings[account] in given[account], name, account)


def reasons(judge: Any) -> None:
    first = {}
    told = [it for vat in ("bank", "core") for it in answered(judge, "pay", vat)]
    for op, it in sorted(told, key=lambda it: it[0]["t1"]):
        if it["outcome"] == "refunded" and it["code"] != "refunded_before":
            earlier, code = first.setdefault(it["id"], (op, it["code"]))
            limit = judge.joint(earlier)
            judge.claim(
                "a refund keeps its reason, or says that it is lost",
                code == it["code"],
                earlier,
                op,
                limit=limit,
            )


def offers(judge: Any) -> None:
    """With `may_wait`, a want of funds leaves the ID unused, and the client need never repeat it."""
    calls = defaultdict(list)
    for op in (op for op in judge.ops if op["method"] in ("pay", "settle")):
        calls[op["args"][0]["id"]].append(op)
    for id, ops in calls.items():
        errors = [op.get("body", {}).get("error", {}).get("data") or {} for op in ops]
        if all(it.get("code") == "insufficient_funds" for it in errors):
            judge.claim("what was short of funds is not paid unasked", not judge.legs(id), *ops)
