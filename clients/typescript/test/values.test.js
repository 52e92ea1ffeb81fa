import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { Client, Ledger, Ref } from "../dist/index.js";
import { decode, encode } from "../dist/values.js";

const TOKEN = "07".repeat(16);

test("values come back unchanged", () => {
  const values = [
    [2 ** 53 - 1, 2n ** 53n, -(2n ** 127n), 0.1, 1e300, 2 ** 60, NaN, -Infinity],
    ['":12345678901234567890', "\\", '\\"'.repeat(500_000), 12345678901234567890n],
    { $bytes: "text", $$map: 1, $float: ["1"], $price: new Uint8Array([1, 2]) },
    new Map([[[1], "one"]]),
    JSON.parse('{"__proto__": {"$float": 1}}'),
  ];
  assert.deepEqual(decode(encode(values)), values);
});

test("a number that may have been rounded is not sent as an integer", () => {
  assert.equal(encode(2 ** 53), "9.007199254740992e+15");
});

test("what would arrive changed is not sent", () => {
  for (const value of [new Date(), new Set([1]), () => 1, Promise.resolve(1), "\ud800", new Int32Array(1)]) {
    assert.throws(() => encode([value]), TypeError);
  }
});

test("fields beside a reference are kept", () => {
  const { $ref, ...rest } = decode(`{"$$ref": 1, "$ref": "${TOKEN}", "paid": true}`);
  assert.deepEqual([$ref.token, rest], [TOKEN, { $$ref: 1, paid: true }]);
});

test("a token is not printed", () => {
  const ref = new Ref(`http://bank:1/v1/refs/${TOKEN}\n`);
  assert.ok(!`${inspect(ref)}${JSON.stringify(ref)}`.includes(TOKEN));
  assert.throws(
    () => new Client(`http://a b/v1/refs/${TOKEN}`),
    (error) => !inspect(error).includes(TOKEN),
  );
});

test("a balance is a bigint however small", async () => {
  const client = { read: async () => ({ account: 1, balance: 2, held: 0, incoming: 2n ** 60n }) };
  const expected = { account: 1n, balance: 2n, held: 0n, incoming: 2n ** 60n };
  assert.deepEqual(await new Ledger(client, new Ref(TOKEN)).balance(1), expected);
});
