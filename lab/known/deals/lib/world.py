"""A directory and any layout of escrows, ledgers, hubs, banks and arbiters."""

from net import ROOT, Kernel, Ref, each, must

ARBITER = ROOT / "crates/vats/wasm/arbiter.wasm"


class World:
    def __init__(self, layout, limit=10**12, **how):
        """`layout` gives each kernel's vats, such as `{"north": "escrow ledger"}`."""
        layout = {"registry": ""} | layout
        self.kernels = each(Kernel.found, [Kernel(name, **how) for name in layout])
        for it in self.kernels:
            setattr(self, it.name, it)
            it.vats = layout[it.name].split()
        cards = {it: it.cli("member", "card") for it in self.kernels}
        each(lambda to: [to.cli("member", "add", "-", "--yes", stdin=card) for it, card in cards.items() if it is not to], self.kernels)
        directory = self.registry.call(self.registry.deploy("directory", "example:directory"), "address")

        def furnish(it):
            for party, companion, args in ("escrow", "hub", []), ("ledger", "bank", ["EUR"]):
                if party in it.vats:
                    root = it.deploy(party, f"example:{party}", *args)
                    if companion in it.vats:
                        it.deploy(companion, f"example:{companion}", root)
                    it.call(root, "enrol", directory)

        each(furnish, self.kernels)
        for it in self.having("escrow"):
            it.tellers, it.desk = {}, Ref(it.call(it.escrow, "desk"))
            for bank in self.having("ledger"):
                mandate = bank.call(bank.ledger, "mandate", it.name, {"debit": [[0, 10**6]], "limit": limit})
                it.tellers[bank.name] = Ref(it.call(it.escrow, "connect", bank.name, bank.give(mandate, it)))
                if "hub" in it.vats and "bank" in bank.vats:
                    it.call(it.hub, "admit", bank.name, bank.call(bank.bank, "address"))
        for bank in self.having("bank"):
            hub = self.having("hub")[0]
            bank.call(bank.bank, "join", hub.call(hub.hub, "address"))

    def having(self, vat):
        return [it for it in self.kernels if vat in it.vats]

    def unrecovered(self):
        roots = [(it, vat) for vat in ("escrow", "ledger") for it in self.having(vat)] + [(self.registry, "directory")]
        found = {f"{it.name}/{vat}": it.ask(getattr(it, vat), "recovery", seconds=5).get("result") for it, vat in roots}
        return {name: it for name, it in found.items() if not it or not it["open"] or it["waits_for"]}

    def recover(self):
        must(lambda: not self.unrecovered(), "a recovery", 150)


def legs(tellers, *rows):
    return [{"ledger": tellers[name], "account": account, "amount": amount} for name, account, amount in rows]
