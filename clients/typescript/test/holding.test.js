import assert from "node:assert/strict";
import { test } from "node:test";

import { Holding, MARK_ID } from "../dist/holding.js";

test("a first burst is not taken for distance", (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const written = [];
  const holding = new Holding((id) => written.push(id));
  const at = (ms) => ((nowMs = ms), holding);
  at(0).offer(1, "");
  assert.deepEqual(written, [MARK_ID, 1]);
  at(1).release();
  at(100).tick();
  at(1500).release();
  at(1501).offer(2, "");
  at(1600).tick();
  at(1900).tick();
  at(1901).offer(3, "");
  assert.deepEqual([holding.withdraw(2), holding.withdraw(3)], [false, true]);
});
