"""An operator who takes the steps of docs/operations.md, "After an in-doubt settlement", as they are written."""
import collections
from trio import *


class Vat:
    """An escrow or a ledger, with its back office."""

    def __init__(self, kernel, kind, name, release=None):
        module = ROOT / f"examples/settlement/tests/{release}/{kind}.wasm" if release else f"example:{kind}"
        self.kernel, self.kind, self.name, self.root = kernel, kind, name, kernel.deploy(name, module)
        self.feed = Feed(kernel, self.root, name, "outcomes" if kind == "escrow" else "statement")
        self.tellers, self.was_restored = {}, False
        self.id = self.lost_id = kind == "escrow" and self.read("name")
        self.ids = [self.id]  # With those of the escrows that it has replaced

    def upgrade(self):
        self.kernel.cli("vat", "upgrade", self.name, f"example:{self.kind}")

    def replace(self):
        """At a kernel that has been emptied. Its back office keeps its database."""
        self.feed.process.kill(), self.feed.process.wait()
        self.root, self.tellers = self.kernel.deploy(self.name, f"example:{self.kind}"), {}
        self.id = self.id and self.read("name")
        self.ids.append(self.id)
        self.feed = Feed(self.kernel, self.root, self.name, self.feed.listing)

    def call(self, method, *args):
        return self.kernel.call(self.root, method, *args)

    def read(self, method, *args):
        return self.kernel.read(self.root, method, *args)

    def rows(self, method, *more):
        return self.kernel.rows(self.root, method, *more)

    def connect(self, ledger):
        mandate = ledger.kernel.give(ledger.call("mandate", self.name, TERMS), self.kernel)
        teller = self.call("connect", ledger.name, mandate)
        self.tellers.setdefault(ledger.name, teller)

    def history(self):
        """Its listing, with the pruned rows from the database."""
        kept = self.rows(self.feed.listing)
        first = kept[0]["number"] if kept else 1 << 62
        return ([row for row in self.feed.stored() if row["number"] < first] if first > 1 else []) + kept


def lines_by_id(ledgers):
    lines = collections.defaultdict(list)
    for ledger in ledgers:
        for row in ledger.history():
            row["id"] is None or lines[row["escrow"], row["id"]].append(row | {"ledger": ledger.name})
    return lines


def add_up(legs):
    return bool(legs) and sum(it["amount"] for it in legs) == 0 and all(it.get("legs") == len(legs) for it in legs)


class Stuck(Exception):
    """The steps cannot be finished."""


def recover(escrows, ledgers, kernels, ask_client, counts=None, between=lambda step: None):
    """`kernels` were restored. `ask_client(escrow, id)` gives a settlement's legs as (ledger's name, account, amount)."""
    counts = collections.Counter() if counts is None else counts
    closed, by_id, by_name = [it for it in ledgers if it.kernel in kernels], {id: it for it in escrows for id in it.ids}, {it.name: it for it in ledgers}

    def look():
        for vat in escrows + ledgers:
            vat.kernel in kernels and vat.feed.catch_up()
        lost = {(it.lost_id, row["id"]): row for it in escrows for row in it.feed.stored("lost") if row["outcome"] == "committed" and row["legs"]}
        lost_lines = collections.defaultdict(list)
        for row in (row | {"ledger": it.name} for it in ledgers for row in it.feed.stored("lost") if row["id"] is not None):
            lost_lines[row["escrow"], row["id"]].append(row)
        return lines_by_id(ledgers), lost, lost_lines

    def rule(escrow, doubt, decision):
        answer = attempt(escrow.call, "resolve", doubt["id"], doubt["leg"], decision, "by the manual")
        counts[f"leg: {decision}" + (" refused" if isinstance(answer, Error) else "")] += 1
        return answer

    def step_2():
        doubts = [(escrow, doubt) for escrow in escrows for doubt in escrow.rows("in_doubt")]
        lines, lost, lost_lines = look()
        for escrow, doubt in doubts:
            name = escrow.id, doubt["id"]
            if decision := doubt["decision"] or ((lines[name] or name in lost or lost_lines[name]) and "commit"):
                rule(escrow, doubt, decision)

    def end(ledger, hold, decision, why):
        answer = attempt(ledger.call, "resolve", hold["hold"], decision, why)
        counts[f"hold: {why}, {decision}" + (" refused" if isinstance(answer, Error) else "")] += 1

    def step_3():
        """Returns whether it had to stop."""
        listed, stopped = [(ledger, hold) for ledger in ledgers for hold in ledger.rows("in_doubt")], False
        names = {(hold["escrow"], hold["id"]) for _, hold in listed}
        statuses = {(escrow, id): by_id[escrow].id == escrow and by_id[escrow].read("status", id) or {} for escrow, id in names}
        (lines, lost, lost_lines), outcomes = look(), {(it.id, row["id"]): row for it in escrows for row in it.history()}
        for ledger, hold in listed:
            name = hold["escrow"], hold["id"]
            status, holds = statuses[name], [it for _, it in listed if (it["escrow"], it["id"]) == name]
            terms = lambda it: (it["leg"], it["account"], it["amount"])
            if status.get("outcome") == "refunded" and not lines[name]:
                end(ledger, hold, "release", "refunded")
            elif status.get("outcome") == "committed" or name in lost or lost_lines[name]:
                row = outcomes[name] if status.get("outcome") == "committed" else lost.get(name)
                legs = [terms(it) for it in row["legs"]] if row else [(n, *it[1:]) for n, it in enumerate(ask_client(by_id[name[0]], name[1]))]
                end(ledger, hold, "commit" if terms(hold) in legs and hold.get("legs", len(legs)) == len(legs) else "release", "committed" if status.get("outcome") == "committed" else "in `lost` rows")
            elif status.get("outcome") == "pending" and not status.get("in_doubt"):
                stopped = True
            elif add_up(lines[name]):
                end(ledger, hold, "release", "its lines add up")
            elif not lines[name]:
                ledger in closed and end(ledger, hold, "release", "in no statement")
            elif add_up(lines[name] + holds):
                end(ledger, hold, "commit", "adds up with its holds")
            else:
                is_leg = ask_client(by_id[name[0]], name[1])[hold["leg"]] == (ledger.name, hold["account"], hold["amount"])
                end(ledger, hold, "commit" if is_leg else "release", "asked the client")
        return stopped

    def adjust(todo):
        """Returns those that are left, with their errors."""
        while True:
            left = []
            for ledger, escrow, id, place, account, amount, count, *_ in todo:
                answer = attempt(ledger.call, "adjust", id, place, account, amount, "lost", escrow, by_id[escrow].name, count)
                counts["adjust"] += 1
                isinstance(answer, Error) and left.append((ledger, escrow, id, place, account, amount, count, str(answer)))
            if len(left) in (0, len(todo)):
                return left
            todo = left

    def step_4():
        todo, lines = [], lines_by_id(closed)
        for escrow in escrows:
            for row in (row for row in escrow.history() if row["outcome"] == "committed"):
                name = row.get("settled_by", escrow.id)
                has = {(it["ledger"], it["leg"], it["account"], it["amount"]) for it in lines[name, row["id"]]}
                for it in (it for it in row.get("settled_legs", row["legs"]) if by_name[it["ledger"]] in closed):
                    if (it["ledger"], it["leg"], it["account"], it["amount"]) not in has or random.random() < 0.02:  # The rest would change nothing.
                        todo.append((by_name[it["ledger"]], name, row["id"], it["leg"], it["account"], it["amount"], row.get("leg_count", len(row["legs"]))))
        return adjust(todo)

    def missing(escrow):
        [ledger.feed.catch_up() if ledger in closed else time.sleep(0.1) for ledger in ledgers]
        words = [*sample("missing.py"), escrow, by_id[escrow].feed.url(), *(it.feed.path for it in ledgers)]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.stderr:
            raise Stuck(f"missing.py: {done.stderr[-400:]}")
        return {line.split()[0] for line in done.stdout.splitlines()}

    def step_5(left):
        checked = set()
        for _ in range(25):
            todo, doubted = [], [id for id, it in by_id.items() if it.was_restored]
            listed = {escrow: (first := missing(escrow)) and (first & missing(escrow)) - checked for escrow in doubted}
            lines = lines_by_id(ledgers)
            for escrow, id in ((escrow, id) for escrow in doubted for id in listed[escrow]):
                legs, has = ask_client(by_id[escrow], id), {it["leg"] for it in lines[escrow, id]}
                todo += [(by_name[name], escrow, id, n, *rest, len(legs)) for n, (name, *rest) in enumerate(legs) if n not in has]
                counts["listed by missing.py"] += 1
                if len(has) == len(legs):  # Its lines state no `legs`, so its client repeats it.
                    checked.add(id)
                    attempt(by_id[escrow].call, "settle", {"id": id, "legs": [leg(by_id[escrow].tellers[name], *rest) for name, *rest in legs]})
            if not left and not any(listed.values()):
                return
            if left := adjust(left + todo):
                step_2(), step_3()
                short = {(it[0].name, it[4]) for it in left if "insufficient" in it[-1]}
                left = adjust(left)
                left and short and find_funds(short)
        raise Stuck(f"step 5: {[(it[0].name, *it[1:]) for it in left[:3]]}, listed {[list(it)[:3] for it in listed.values()]}")

    def find_funds(short):
        """The account's owner knows which settlements it was paid by."""
        lines = lines_by_id(ledgers)
        for escrow, id in ask_client(None, None):
            legs = ask_client(escrow, id)
            if not any(lines[it, id] for it in escrow.ids) and any(sum(it[2] for it in legs if it[:2] == account) > 0 for account in short) and not (escrow.read("status", id) or {}).get("applied"):
                counts["found with the account's owner"] += 1
                for ledger, hold in ((it, hold) for it in ledgers for hold in it.rows("in_doubt") if hold["id"] == id):
                    end(ledger, hold, "commit", "funded another")
                adjust([(by_name[name], escrow.lost_id, id, n, *rest, len(legs)) for n, (name, *rest) in enumerate(legs)])

    def step_6():
        step_2()
        lines, refusals = lines_by_id(ledgers), []
        for escrow in escrows:
            for doubt in escrow.rows("in_doubt"):
                answer = rule(escrow, doubt, doubt["decision"] or ("commit" if lines[escrow.id, doubt["id"]] else "release"))
                isinstance(answer, Error) and refusals.append((doubt, str(answer)))
        for ledger in ledgers:
            for hold in ledger.rows("in_doubt"):
                end(ledger, hold, "commit" if lines[hold["escrow"], hold["id"]] else "release", "step 6")
        if refusals:
            raise Stuck(f"step 6: {refusals[:2]}")
        for ledger in closed:
            answer = attempt(ledger.call, "reopen")
            if isinstance(answer, Error):
                is_gone = "`connect` this ledger again" in answer.message and not any(it.id in answer.message for it in escrows)
                ledger.call("force_reopen" if is_gone else "reopen")
        for vat in escrows + ledgers:
            vat.lost_id = vat.id
            with sqlite3.connect(vat.feed.path, timeout=30) as db:
                db.execute("DELETE FROM lost")

    for escrow in escrows:
        escrow.was_restored |= escrow.kernel in kernels
        [escrow.connect(ledger) for ledger in ledgers if escrow.kernel in kernels or ledger in closed]
    between(1)
    must(lambda: not (step_2() or step_3()), "the end of the settlements that could still commit")
    between(3)
    left = step_4()
    between(4)
    step_5(left)
    [escrow.call("reconciled") for escrow in escrows if escrow.was_restored]
    between(5)
    step_6()
