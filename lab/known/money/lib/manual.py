"""An operator who takes the steps of docs/reference/recovery.md as they are written."""
import collections
from trio import *


class Vat:
    """An escrow or a ledger, with its back office."""

    def __init__(self, kernel, kind, name, release=None):
        module = ROOT / f"examples/settlement/tests/{release}/{kind}.wasm" if release else f"example:{kind}"
        self.kernel, self.kind, self.name, self.root = kernel, kind, name, kernel.deploy(name, module)
        self.feed = Feed(kernel, self.root, name, "outcomes" if kind == "escrow" else "statement")
        self.tellers, self.key, self.id = {}, None, kind == "escrow" and self.read("name")

    def enrol(self, directory):
        self.call("enrol", directory, self.key)
        self.key = self.call("recovery_key")

    def upgrade(self):
        self.kernel.cli("vat", "upgrade", self.name, f"example:{self.kind}")

    def rebuild(self, directory):
        """At a kernel that has been emptied. Its back office keeps its database."""
        self.feed.process.kill(), self.feed.process.wait()
        self.root, self.tellers = self.kernel.deploy(self.name, f"example:{self.kind}"), {}
        self.enrol(directory)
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


def deploy_directory(kernel):
    """Returns its root and its address."""
    root = kernel.deploy("directory", "example:directory")
    return root, kernel.read(root, "address")


class Stuck(Exception):
    """A recovery does not end."""


def until_recovered(vats, seconds=60):
    waiting = lambda: {vat.name: it for vat in vats if not (it := vat.read("recovery"))["open"] or it["waits_for"]}
    if not until(lambda: not waiting(), seconds):
        raise Stuck(waiting())


def end_earlier_settlements(escrows, ledgers):
    """Those that 0.5 began, and that a loss has interrupted."""
    lines, by_id = lines_by_id(ledgers), {it.id: it for it in escrows}
    ruling = lambda escrow, id: "commit" if lines[escrow.id, id] or (escrow.read("status", id) or {}).get("outcome") == "committed" else "release"
    for escrow, doubt in [(it, doubt) for it in escrows for doubt in it.rows("in_doubt")]:
        attempt(escrow.call, "resolve", doubt["id"], doubt["leg"], ruling(escrow, doubt["id"]), "by the manual")
    for ledger, hold in [(it, hold) for it in ledgers for hold in it.rows("in_doubt")]:
        attempt(ledger.call, "resolve", hold["hold"], ruling(by_id[hold["escrow"]], hold["id"]), "by the manual")
