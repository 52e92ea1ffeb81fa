import assert from "node:assert/strict";
import { after, test } from "node:test";

import { startWorld } from "@vatkeep/vat/test";

import type Counter from "./VAT-NAME.js";

const {
  kernels: [home, away],
  stop,
} = await startWorld(2);
after(stop);

test("a call to a kernel that is down runs once it is back", async () => {
  const ours = await home.deploy<Counter>("counter", "VAT-NAME.ts");
  const theirs = await away.deploy<Counter>("counter", "VAT-NAME.ts");
  const other = await home.import(away, theirs);

  await away.crash();
  const sum = home.object(ours).addToBoth(other, 5);
  await away.restart();

  assert.equal(await sum, 10);
  assert.equal(await away.object(theirs).total(), 5);
});
