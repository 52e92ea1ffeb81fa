"""The workload. It judges nothing: it asks, retries and records."""

import asyncio
import gc
import gzip
import itertools
import random
import sys
import time
import uuid
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import asdict, dataclass
from pathlib import Path

from client import Client, Recorder, Ref, Request
from history import Json
from network import Plan

OPENING_BALANCE = 1000
MISSING_ACCOUNT = 1 << 40
COLLECTED_ROWS = ("objects", "imports", "exports", "open_promises", "suspended_calls", "dead_letters")
COLLECTION_S = 60
PULSE_S = 0.05
ROW_BYTES = 2000
Story = Coroutine[None, None, None]


@dataclass
class Settings:
    rate: float
    side_rate: float
    seconds: float
    accounts: int
    seed: int
    pulse: float
    outage: float
    timeout_ms: int
    ballast: int


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


class Load:
    def __init__(self, plan: Plan, settings: Settings) -> None:
        self.settings, self.kernels, self.recorder = settings, plan.kernels, Recorder()
        self.clients = {kernel: Client(plan, kernel, self.recorder) for kernel in self.kernels}
        self.random = random.Random(settings.seed)
        self.skew = list(itertools.accumulate(1 / rank for rank in range(1, settings.accounts + 1)))
        self.first_account: dict[str, int] = {}
        self.entries_seen = dict.fromkeys(self.kernels, 0)
        self.settled: list[tuple[str, Json, str]] = []
        self.answered: list[tuple[str, Json, str]] = []
        self.stowed: dict[str, list[int]] = {kernel: [] for kernel in self.kernels}
        self.latest_key: dict[str, str] = {}
        self.tasks: set[asyncio.Task[None]] = set()

    def call(self, kernel: str, vat: str, method: str, *args: Json, kind: str = "", **how: Json) -> Awaitable[Json]:
        request = Request(kind or method, f"{vat}@{kernel}", method, list(args), **how)
        request.everywhere = request.key is None and not self.settings.pulse
        return self.clients[kernel].by_stream(request)

    def look_up(self, kernel: str, key: str) -> Awaitable[Json]:
        return self.clients[kernel].by_stream(Request("look-up", f"escrow@{kernel}", None, [], key, everywhere=True))

    def change(self, kernel: str, vat: str, method: str, *args: Json, **how: Json) -> Awaitable[Json]:
        return self.call(kernel, vat, method, *args, key=fresh(), **how)

    def spawn(self, story: Story) -> None:
        def finished(task: asyncio.Task[None]) -> None:
            if task.cancelled() or not task.exception():
                self.tasks.discard(task)  # One that failed stays, and fails the run.

        task = asyncio.create_task(story)
        self.tasks.add(task)
        task.add_done_callback(finished)

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def kernel(self) -> str:
        return self.random.choice(self.kernels)

    def account(self, kernel: str) -> int:
        return self.first_account[kernel] + self.random.choices(range(len(self.skew)), cum_weights=self.skew)[0]

    def terms(self) -> Json:
        """Mostly two legs on two kernels. Amounts are large beside the balances, so some payers run short."""
        legs = []
        for _ in range(1 if self.chance(0.9) else 2):
            amount = self.random.randint(1, OPENING_BALANCE // 4)
            for kernel, signed in zip(self.random.sample(self.kernels, 2), (-amount, amount), strict=True):
                account = MISSING_ACCOUNT if self.chance(0.002) else self.account(kernel)
                teller = "tight" if self.chance(0.03) else "teller"
                legs.append({"ledger": Ref(f"{teller}@{kernel}"), "account": account, "amount": signed})
        timeout_ms = 1000 if self.chance(0.1) else self.settings.timeout_ms
        terms = {"id": fresh(), "legs": legs} | ({"timeout_ms": timeout_ms} if timeout_ms else {})
        return terms | ({"wait_until": "decided"} if self.chance(0.15) else {})

    async def see_applied(self, kernel: str, terms: Json, status: Json) -> None:
        """So that the judge knows when the holds of a settlement that was answered early had gone."""
        pause = 0.01
        while status and not status["applied"] and not self.settings.pulse:
            await asyncio.sleep(pause := min(2 * pause, 4))
            status = (await self.call(kernel, "escrow", "status", terms["id"])).get("result")

    # Stories. The first is the timed one.

    async def settle(self, due: float) -> None:
        kernel, terms, key = self.kernel(), self.terms(), fresh()
        answer = self.call(
            kernel, "escrow", "settle", terms, kind="timed", key=key, due=due, impatient=self.chance(0.05)
        )
        self.settled.append((kernel, terms, key))
        if self.chance(0.03):
            await self.call(kernel, "escrow", "settle", terms, kind="twin", key=key if self.chance(0.5) else fresh())
        if status := (await answer).get("result"):
            self.latest_key[kernel] = key
            self.answered.append((kernel, terms, key))
            self.spawn(self.see_applied(kernel, terms, status))
            if self.chance(0.15) and not self.settings.pulse:
                await self.revisit(kernel, terms, key)

    async def revisit(self, kernel: str, terms: Json, key: str) -> None:
        """Straight after an answer or seconds later, asks about the same settlement in some other way."""
        if self.chance(0.5):
            await asyncio.sleep(self.random.uniform(0, 4))
        leg = self.random.choice(terms["legs"])
        other = terms | {"legs": [it | {"amount": 2 * it["amount"]} for it in terms["legs"]]}
        ways: list[Callable[[], Awaitable[Json]]] = [
            lambda: self.call(kernel, "escrow", "status", terms["id"]),
            lambda: self.call(leg["ledger"].name.split("@")[1], "ledger", "summary"),
            lambda: self.call(kernel, "escrow", "settle", terms, kind="same key", key=key),
            lambda: self.change(kernel, "escrow", "settle", terms, kind="same id"),
            lambda: self.call(kernel, "escrow", "settle", other, kind="reused key", key=key),
            lambda: self.change(kernel, "escrow", "settle", other, kind="reused id"),
            lambda: self.look_up(kernel, key),
        ]
        await self.random.choice(ways)()

    async def revisit_old(self) -> None:
        """Its rows may be cold by now."""
        if self.answered:
            await self.revisit(*self.random.choice(self.answered))

    async def settle_out_of_scope(self) -> None:
        terms = self.terms()
        terms["legs"][0]["ledger"] = Ref("narrow@" + terms["legs"][0]["ledger"].name.split("@")[1])
        await self.change(self.kernel(), "escrow", "settle", terms, kind="debit out of scope")

    async def settle_when(self) -> None:
        """Its condition is a promise of any kernel's tracer, and has the settlement's ID as its tag."""
        kernel, decider, terms = self.kernel(), self.kernel(), self.terms()
        client, tag = self.clients[kernel], terms["id"]
        await self.change(decider, "tracer", "open", tag, True)
        got = await client.by_stream(Request("promise", f"tracer@{decider}", "promise", [tag], fresh()))
        client.tokens[name := f"when@{tag}"] = got["result"][0]["$ref"]
        answer = self.change(kernel, "escrow", "settle", terms | {"when": Ref(name)}, kind="when")
        await asyncio.sleep(self.random.uniform(0, 2))
        await self.call(kernel, "escrow", "status", tag)
        await self.change(decider, "tracer", "fulfil" if self.chance(0.7) else "refuse", tag)
        await self.see_applied(kernel, terms, (await answer).get("result"))
        await client.by_stream(Request("revoke", name, None, [], recorded=False, revokes=True))
        await client.by_stream(Request("revoked url", name, "length", []))
        await self.change(decider, "tracer", "forget", tag)

    async def settle_by_http(self) -> None:
        """Once told that its call is saved, this client only looks it up."""
        kernel, key = self.kernel(), fresh()
        client, escrow = self.clients[kernel], f"escrow@{kernel}"
        if "pending" in await client.by_http(
            Request("http", escrow, "settle", [self.terms()], key), self.random.choice([0, 1])
        ):
            await asyncio.sleep(self.random.uniform(0, 1))
            await client.by_http(Request("look-up", escrow, None, [], key), 1)

    async def read_outcome(self) -> None:
        if key := self.latest_key.get(kernel := self.kernel()):
            await self.look_up(kernel, key)

    async def read_status(self) -> None:
        if self.settled:
            back = min(int(self.random.expovariate(1 / 30)), len(self.settled) - 1)
            kernel, terms, _ = self.settled[-1 - back]
            await self.call(kernel, "escrow", "status", terms["id"])

    async def read_balance(self) -> None:
        kernel = self.kernel()
        if self.chance(0.05):
            await self.clients[kernel].by_http(
                Request("balance", f"ledger@{kernel}", "balance", [self.account(kernel)]), 0
            )
        else:
            await self.call(kernel, "ledger", "balance", self.account(kernel))

    async def read_summary(self) -> None:
        kernel = self.kernel()
        if summary := (await self.call(kernel, "ledger", "summary")).get("result"):
            self.entries_seen[kernel] = summary["entries"]

    async def read_statement(self) -> None:
        kernel = self.kernel()
        await self.call(kernel, "ledger", "statement", self.entries_seen[kernel], 20)

    async def follow(self) -> None:
        if self.recorder.now() + 5 < self.settings.seconds:
            kernel = self.kernel()
            await self.call(kernel, "reader", "follow", self.entries_seen[kernel], 20)

    async def read_holds(self) -> None:
        await self.call(self.kernel(), "ledger", "holds", None, 40)

    async def read_diary(self) -> None:
        await self.call(self.kernel(), "tracer", "length")

    async def send(self) -> None:
        """A one-way send, a call between vats, or a client's call through an import. Some end badly on purpose."""
        kernel, to = self.random.sample(self.kernels, 2)
        (end,) = self.random.choices(["well", "throw", "trap", "spin"], [90, 5, 5, 0.05])
        method, impatient = self.random.choice(["tell", "tell", "ask", "hear"]), self.chance(0.3)
        if method == "hear":
            request = Request("hear", f"tracer@{to}", "hear", [fresh(), "client", end], fresh(), impatient=impatient)
            await self.clients[kernel].by_stream(request)
        else:
            await self.change(kernel, "tracer", method, fresh(), Ref(f"tracer@{to}"), to, end, impatient=impatient)

    async def rush(self) -> None:
        kernel, to = self.random.sample(self.kernels, 2)
        span_ms = self.random.choice([1, 50, 500, 2000, 5000])
        await self.change(kernel, "tracer", "rush", fresh(), Ref(f"tracer@{to}"), to, span_ms, impatient=self.chance(0.5))

    async def oddity(self) -> None:
        """Calls whose outcome is known beforehand."""
        one, two = (Ref(f"tracer@{self.kernel()}") for _ in range(2))
        (method, *args), kernel = self.random.choice(
            [("chain", one, two, self.random.choice([0, 0, 5, 200]))] * 4
            + [("nap", self.random.choice([1, 100, 1500]))] * 3
            + [("revoked", one), ("abandon",)]
            + [("knot", one)] * (self.recorder.now() + 10 < self.settings.seconds)
        ), self.kernel()
        target = one.name if method == "abandon" else f"tracer@{kernel}"
        await self.clients[kernel].by_stream(Request(method, target, method, args, fresh()))

    async def stow(self) -> None:
        """Writes a row, or reads one that was confirmed."""
        stowed = self.stowed[kernel := self.kernel()]
        if stowed and self.chance(0.8):
            await self.call(kernel, "tracer", "weigh", self.random.choice(stowed))
        elif "result" in await self.change(kernel, "tracer", "stow", number := self.random.getrandbits(62), 1, ROW_BYTES):
            stowed.append(number)

    async def promise(self) -> None:
        """Two kernels import a promise. Its decider fulfils it after a while, or now and then never."""
        decider, tag, lasting = self.kernel(), fresh(), self.chance(0.4)
        await self.change(decider, "tracer", "open", tag, lasting)
        importers = self.random.choices([it for it in self.kernels if it != decider], k=2)
        waits = [self.change(it, "tracer", "wait", tag, Ref(f"tracer@{decider}")) for it in importers]
        if lasting or self.chance(0.9) or self.recorder.now() + 28 > self.settings.seconds:
            await asyncio.sleep(self.random.uniform(0, 2))
            await self.change(decider, "tracer", "fulfil", tag)
        await asyncio.gather(*waits)
        await self.change(decider, "tracer", "forget", tag)

    async def tour(self) -> None:
        route: Json = {role: Ref(f"tracer@{self.kernel()}") for role in ("home", "via", "to", "tie")}
        lingers = self.chance(0.2) and self.recorder.now() + 6 < self.settings.seconds
        route |= {"regular": self.chance(0.4), "linger_ms": 8000 if lingers else 0}
        tag = fresh()
        if "error" in await self.change(self.kernel(), "tracer", "tour", tag, route | ({} if self.chance(0.5) else {"tie": None})):
            await self.change(route["to"].name.split("@")[1], "tracer", "forget", tag)

    async def lend(self) -> None:
        here, there = self.random.sample(self.kernels, 2)
        await self.change(here, "tracer", "lend", fresh(), Ref(f"tracer@{there}"), int(2 ** self.random.uniform(0, 7)))

    async def wrong_url(self) -> None:
        here, there = self.random.sample(self.kernels, 2)
        await self.clients[here].by_stream(
            Request("wrong url", self.clients[there].tokens[f"ledger@{there}"], "summary", [])
        )

    # The run.

    async def arrivals(self, rate: float, begin: Callable[[float], Story], pulsed: bool = True) -> None:
        """Open loop: each story begins when it is due, whatever became of the others."""
        due, period = 0.0, self.settings.pulse if pulsed else 0
        while rate and (due := due + self.random.expovariate(rate)) < self.settings.seconds:
            if period and due % period > PULSE_S:
                continue
            if (early := due - self.recorder.now()) > 0:
                await asyncio.sleep(early)
            self.spawn(begin(round(due, 6)))

    async def traffic(self) -> None:
        def side(story: Callable[[], Story], percent: float, pulsed: bool = True) -> Story:
            return self.arrivals(self.settings.side_rate * percent / 100, lambda _: story(), pulsed)

        await asyncio.gather(
            self.arrivals(self.settings.rate, self.settle),
            side(self.send, 31),
            side(self.lend, 4),
            side(self.rush, 8),
            side(self.oddity, 6),
            side(self.stow, 25 if self.settings.ballast else 3),
            side(self.settle_when, 1.5),
            side(self.settle_out_of_scope, 0.5),
            side(self.revisit_old, 4),
            side(self.follow, 2),
            side(self.tour, 6),
            side(self.promise, 2.5),
            side(self.settle_by_http, 3),
            side(self.read_outcome, 5, pulsed=False),
            side(self.read_balance, 17),
            side(self.read_status, 10),
            side(self.read_summary, 11),
            side(self.read_diary, 5.5),
            side(self.read_statement, 3),
            side(self.read_holds, 1.5),
            side(self.wrong_url, 0.5),
        )
        if self.tasks:
            ended, unanswered = await asyncio.wait(self.tasks, timeout=60 + self.settings.outage)
            for task in ended:
                task.result()
            for task in unanswered:
                task.cancel()

    async def fetch(self, kernel: str, vat: str, method: str, *args: Json, key: str | None = None) -> Json:
        """A call that is not part of the traffic."""
        async with asyncio.timeout(60):
            body = await self.call(kernel, vat, method, *args, key=key, recorded=False)
        if "result" not in body:
            raise RuntimeError(f"{vat}@{kernel}.{method}: {body}")
        return body["result"]

    async def listing(self, kernel: str, vat: str, method: str, after: Json = None) -> list[Json]:
        rows: list[Json] = []
        while True:
            page = await self.fetch(kernel, vat, method, after, 1000)
            rows += page["rows"]
            if page["next"] in (None, after):
                return rows
            after = page["next"]

    async def tables(self, expected: Json = None) -> Json:
        """Each kernel's row counts, once they are as expected, or with none expected have stopped changing."""
        deadline, last = time.monotonic() + COLLECTION_S, None
        while True:
            found = {}
            for kernel, client in self.clients.items():
                metrics = await asyncio.wait_for(client.metrics(), 60)
                found[kernel] = {kind: metrics[f'vatkeep_rows{{kind="{kind}"}}'] for kind in COLLECTED_ROWS}
                found[kernel]["outbox"] = metrics["vatkeep_outbox_entries"]
            quiet = not any(rows["outbox"] for rows in found.values())
            if (quiet and found == (expected or last)) or time.monotonic() > deadline:
                return found
            last = found
            await asyncio.sleep(0.7)

    async def state(self, before: Json = None) -> Json:
        """Statements and diaries are read from where `before` ended, so a network can be used again."""
        began = time.monotonic()
        tables = await self.tables(before and {kernel: it["tables"] for kernel, it in before.items()})
        state = {kernel: {"tables": rows, "tables_s": time.monotonic() - began} for kernel, rows in tables.items()}
        for kernel, it in state.items():
            it["summary"] = await self.fetch(kernel, "ledger", "summary")
            it["lines"] = await self.fetch(kernel, "tracer", "length")
            settlements = await self.listing(kernel, "root", "settlements")
            it["settlement_count"] = len(settlements)
            it["mandates"] = await self.listing(kernel, "ledger", "mandates")
            if before:
                it["settlements"] = settlements
                it["statement"] = await self.listing(
                    kernel, "ledger", "statement", before[kernel]["summary"]["entries"]
                )
                it["balances"] = await self.listing(kernel, "ledger", "balances", self.first_account[kernel] - 1)
                it["holds"] = await self.listing(kernel, "ledger", "holds")
                it["in_doubt"] = await self.listing(kernel, "root", "in_doubt")
                it["outcomes"] = await self.listing(kernel, "root", "outcomes")
                it["alarms"] = sum(
                    count for name, count in (await self.clients[kernel].metrics()).items() if "vat_alarms" in name
                )
                it["diary"] = []
                while page := await self.fetch(kernel, "tracer", "diary", before[kernel]["lines"] + len(it["diary"])):
                    it["diary"] += page
        return state

    async def set_up(self) -> Json:
        """Has every escrow make a deal at every ledger, which leaves references for good. Then opens this run's accounts."""
        for kernel in self.kernels:
            await self.fetch(kernel, "ledger", "open_accounts", 0, 1, 0, key=fresh())
        legs = [{"ledger": Ref(f"teller@{kernel}"), "account": 0, "amount": 0} for kernel in self.kernels]
        for kernel in self.kernels:
            client, tag = self.clients[kernel], fresh()
            await self.fetch(kernel, "tracer", "open", tag, True, key=fresh())
            client.tokens[tag] = (await self.fetch(kernel, "tracer", "promise", tag, key=fresh()))[0]["$ref"]
            await self.fetch(kernel, "tracer", "fulfil", tag, key=fresh())
            await self.fetch(kernel, "escrow", "settle", {"id": tag, "legs": legs, "when": Ref(tag)}, key=fresh())
            await client.by_stream(Request("revoke", tag, None, [], recorded=False, revokes=True))
            await self.fetch(kernel, "tracer", "forget", tag, key=fresh())
        for first in range(0, self.settings.ballast, 200):
            await asyncio.gather(
                *(self.fetch(it, "tracer", "stow", first, 200, ROW_BYTES, key=fresh()) for it in self.kernels)
            )
        for stowed in self.stowed.values():
            stowed += range(self.settings.ballast)
        before = await self.state()
        for kernel, it in before.items():
            first = self.first_account[kernel] = it["summary"]["accounts"]
            for done in range(0, self.settings.accounts, 5000):
                count = min(5000, self.settings.accounts - done)
                await self.fetch(kernel, "ledger", "open_accounts", first + done, count, OPENING_BALANCE, key=fresh())
            self.entries_seen[kernel] = it["summary"]["entries"] + self.settings.accounts
        return before


def fresh() -> str:
    return str(uuid.uuid4())


async def run(plan: Plan, settings: Settings, path: Path) -> None:
    load = Load(plan, settings)
    before = await load.set_up()
    gc.set_threshold(20_000, 10, 1_000_000)  # A full collection would show as a stall.
    path.parent.mkdir(parents=True, exist_ok=True)
    with gzip.open(path, "wt", compresslevel=1) as load.recorder.file:
        load.recorder.zero, zero = time.monotonic(), time.time()
        load.recorder.write("head", asdict(settings) | {"zero": zero, "opening_balance": OPENING_BALANCE, "row_bytes": ROW_BYTES})
        load.recorder.write("state", "before", before)
        print(f"load began at {zero:.3f}", flush=True)
        await load.traffic()
        say(f"traffic ended at second {load.recorder.now():.1f}")
        try:
            load.recorder.write("state", "after", await load.state(before))
        except (TimeoutError, RuntimeError) as error:
            say(f"the final state could not be read: {error!r}")
        load.recorder.file = None
