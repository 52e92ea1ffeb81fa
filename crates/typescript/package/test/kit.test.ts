import assert from "node:assert/strict";
import { after, test } from "node:test";

import { startWorld } from "@vatkeep/vat/test";

import type Bank from "./vats/bank.js";
import type Escrow from "./vats/escrow.js";
import type Fees from "./vats/fees.js";
import type Forms from "./vats/forms.js";
import type Shop from "./vats/shop.js";
import type Till from "./vats/till.js";

const {
  kernels: [home, away],
  stop,
} = await startWorld(2);
after(stop);

test("a settlement that waits through crashes of both kernels pays once", async () => {
  const escrow = home.object(await home.deploy<Escrow>("escrow", "test/vats/escrow.ts"));
  const bankRef = await away.deploy<Bank>("bank", new URL("../test/vats/bank.ts", import.meta.url));
  const [bank, amount] = [await home.import(away, bankRef), 2n ** 70n + 1n];
  await away.object(bankRef).deposit(1, amount + 5n);

  await away.crash();
  const legs = [
    { bank, account: 1, amount: -amount },
    { bank, account: 2, amount },
  ];
  const tries = [escrow.settle("rent", legs), escrow.settle("rent", legs)];
  assert.equal(await Promise.race(tries), "pending");
  await home.restart();
  await home.restart();
  await away.restart();

  assert.deepEqual((await Promise.all(tries)).sort(), ["committed", "pending"]);
  assert.deepEqual(await Promise.all([1, 2].map((account) => away.object(bankRef).balance(account))), [
    5,
    amount,
  ]);

  const hold = away.object(await away.object(bankRef).reserve(1, -5));
  await hold.release();
  await assert.rejects(hold.commit(), { code: "Revoked" });
  // @ts-expect-error: the client has the vat's types too.
  await assert.rejects(away.object(bankRef).deposit(1, "5"), { code: "BadArguments" });
});

test("a vat uses a package from npm", async () => {
  const forms = home.object(await home.deploy<Forms>("forms", "test/vats/forms.ts", -2));
  assert.equal(await forms.submit({ email: "ada@example.com", age: 36 }), "-1: ada@example.com");
  await assert.rejects(forms.submit({ email: "ada", age: 7 }), /check email,age/);
  await assert.rejects(home.upgrade("forms", "test/vats/bank.ts"), /root is a `Forms`/);
});

test("bundled code shares the vat's files, is exported whole, is not frozen, and may read the clock as it loads", async () => {
  const shop = home.object(await home.deploy<Shop>("shop", "test/vats/shop.ts"));
  assert.deepEqual([await shop.isDeclined(5), await shop.isDeclined(500)], [false, true]);
  assert.deepEqual(await shop.clocks(), [0, true, true]);
});

test("a bundled file gets the file that it imports, though one of the vat's has the same name", async () => {
  const fees = home.object(await home.deploy<Fees>("fees", "test/vats/fees.ts"));
  assert.deepEqual(await fees.fees(), [1, 25]);
});

test("a bundled file can require one of the vat's", async () => {
  const till = home.object(await home.deploy<Till>("till", "test/vats/till.ts"));
  assert.equal(await till.isDeclined(), true);
});

test("a bundled class keeps its name", async () => {
  const till = home.object(await home.deploy<Till>("named", "test/vats/till.ts"));
  assert.equal(await till.refusalsName(), "Refusal");
});
