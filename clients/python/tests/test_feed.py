"""The manual's feed.py follows a ledger that is restored from its backups in any order."""

import json
import random
import re
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from cluster import ROOT, Cluster

from vatkeep import Ref


@dataclass(frozen=True)
class History:
    rows: tuple[Any, ...] = ()
    cursor: str | None = None
    pruned: int = 0
    incarnation: int = 0


class Ledger:
    def __init__(self, cluster: Cluster, dice: random.Random) -> None:
        self.cluster, self.dice, self.client = cluster, dice, cluster.client()
        self.root = Ref(cluster.operate(0, "vat", "deploy", "ledger", "example:ledger"))
        self.reader = f"{cluster.address(0)}/v1/refs/{self.client.call(self.root, 'reader').token}"
        self.store = Path(cluster.slots[0]["dir"], "store")
        self.now = History()
        self.backups: list[tuple[Path, History]] = []
        self.back_up()

    def write(self) -> None:
        self.client.call(self.root, "open_accounts", len(self.now.rows), self.dice.choice([1, 3, 150]), 7)
        page = self.client.read(self.root, "statement", self.now.cursor)
        self.now = replace(self.now, rows=(*self.now.rows, *page["rows"]), cursor=page["next"])

    def prune(self) -> None:
        self.write()
        self.now = replace(self.now, pruned=self.client.call(self.root, "prune", self.now.cursor)["through"])

    def back_up(self) -> None:
        path = self.store.with_name(f"backup-{len(self.backups)}")
        if self.dice.random() < 0.3:
            self.cluster.kill(0)
            shutil.copytree(self.store, path)
            self.start()
        else:
            self.cluster.operate(0, "backup", path)
        self.backups.append((path, self.now))

    def restore(self) -> None:
        (path, then), incarnation = self.dice.choice(self.backups[-4:]), self.now.incarnation
        self.cluster.kill(0)
        shutil.rmtree(self.store)
        if path.is_dir():
            shutil.copytree(path, self.store)
        else:
            self.cluster.operate(0, "restore", path)
        if self.dice.random() < 0.3 or then.incarnation < incarnation:
            self.cluster.operate(0, "incarnation", "new", "--yes")
            incarnation += 1
        self.now = replace(then, incarnation=incarnation)
        self.start()
        if not self.client.read(self.root, "recovery")["open"]:
            self.client.call(self.root, "open_without", "directory")

    def start(self) -> None:
        self.cluster.restart(0)
        self.cluster.leader()


def stored(database: Path, table: str) -> list[Any]:
    with closing(sqlite3.connect(database)) as db:
        return [json.loads(row) for (row,) in db.execute(f"SELECT row FROM {table} ORDER BY number")]


def follow(feed: Path, database: Path, ledger: Ledger) -> int:
    """Returns how many of its rows had been taken back."""
    ledger.write()
    rows, pruned = list(ledger.now.rows), ledger.now.pruned
    before = stored(database, "rows") if database.exists() else []
    shared = [row for row in before if row in rows[row["number"] - 1 : row["number"]]]
    command = [sys.executable, str(feed), str(database), ledger.reader, "--once"]
    ran = subprocess.run(command, capture_output=True, text=True)
    has, lost = stored(database, "rows"), stored(database, "lost")
    assert has[: len(shared)] == shared
    assert all(row in lost for row in before[len(shared) :])
    if ran.returncode:
        assert "has been pruned" in ran.stderr
        assert not shared or shared[-1]["number"] < pruned
        database.unlink()
    else:
        assert has == rows[has[0]["number"] - 1 :]
        assert has[0]["number"] <= pruned + 1
    return len(before) - len(shared)


def test_each_database_equals_the_statement_and_keeps_what_was_taken_back(tmp_path: Path) -> None:
    manual = "".join(page.read_text() for page in ROOT.glob("docs/**/*.md"))
    feed, dice, taken_back = tmp_path / "feed.py", random.Random(1), 0
    feed.write_text(re.findall(r"<!-- file: feed.py -->\n```python\n(.*?)```", manual, re.S)[0])
    with Cluster(tmp_path / "net", kernels=1) as cluster:
        ledger = Ledger(cluster, dice)
        steps = [ledger.write, ledger.back_up, ledger.restore, ledger.prune]
        for step in dice.choices(steps, weights=[3, 3, 5, 1], k=40):
            step()
            if dice.random() < 0.6:
                taken_back += follow(feed, tmp_path / f"{dice.randrange(3)}.db", ledger)
    assert taken_back > 0
