// This library's driver for clients/scenarios. It runs beside an installed package.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import { Bank, Client, Core, Escrow, Hub, Ledger, newId, PENDING, Screen, VatkeepError } from "vatkeep";
import { decode, encode } from "./node_modules/vatkeep/dist/values.js";

const [timeoutMs, authority, ...addresses] = process.argv.slice(2);
const tls = authority ? { ca: readFileSync(authority) } : undefined;
const { TRACEPARENT } = process.env;
const client = new Client(addresses, { timeoutMs: Number(timeoutMs), tls, traceparent: () => TRACEPARENT });

function settle(escrow, id, payer, payee, account, amount) {
  const legs = [
    { ledger: payer, account, amount: -amount },
    { ledger: payee, account, amount },
  ];
  return new Escrow(client, escrow).settle({ id, legs, reference: "rent" });
}

async function load(escrow, payer, payee, accounts, ms) {
  let [count, longest, now] = [0, 0, Date.now()];
  for (const end = now + ms; now < end; now = Date.now()) {
    const { outcome } = await settle(
      escrow,
      newId(),
      payer,
      payee,
      1 + Math.floor(Math.random() * accounts),
      1,
    );
    count += Number(outcome === "committed");
    longest = Math.max(longest, Date.now() - now);
  }
  return [count, longest];
}

const lookUp = (target, key, wait) =>
  key ? client.outcome(target, key, { wait }) : client.promise(target, { wait });

const operations = {
  call: (target, method, args, key) =>
    key ? client.callWithKey(key, target, method, ...args) : client.object(target)[method](...args),
  read: (target, method, args) => client.read(target, method, ...args),
  outcome: (target, key) => lookUp(target, key, true),
  is_pending: async (target, key) => (await lookUp(target, key, false)) === PENDING,
  pin: (url) => client.pin(url),
  revoke: (url) => client.revoke(url),
  restored: () => client.restored,
  new_id: newId,
  open_accounts: (ledger, ...rest) => new Ledger(client, ledger).openAccounts(...rest),
  mandate: (ledger, last, limit) => new Ledger(client, ledger).mandate("hub", { debit: [[1, last]], limit }),
  balance: (ledger, account) => new Ledger(client, ledger).balance(account),
  statement: (ledger, after) => new Ledger(client, ledger).statement(after),
  connect: (escrow, name, mandate) => new Escrow(client, escrow).connect(name, mandate),
  teller: (escrow, name, last) => new Escrow(client, escrow).teller(name, [[1, last]]),
  status: (escrow, id) => new Escrow(client, escrow).status(id),
  typed: (ref, kind, method, ...args) => {
    const vat = new { Bank, Core, Escrow, Hub, Ledger, Screen }[kind](client, ref);
    return vat[method.replace(/_(.)/g, (_, letter) => letter.toUpperCase())](...args);
  },
  settle,
  load,
};

createInterface(process.stdin).on("line", async (line) => {
  const [number, operation, ...args] = decode(line);
  try {
    console.log(encode([number, await operations[operation](...args), null]));
  } catch (error) {
    if (!(error instanceof VatkeepError)) throw error;
    console.log(encode([number, error.data, [error.name, error.code, error.effect, error.message]]));
  }
});
