import { E, sleep, Stored, StoredMap, type Ref } from "@vatkeep/vat";

import type Bank from "./bank.js";

type Leg = { bank: Ref<Bank>; account: number; amount: bigint };
type Outcome = "pending" | "committed" | "refunded";

export default class Escrow extends Stored {
  private outcomes = new StoredMap<string, Outcome>();

  async settle(id: string, legs: Leg[], timeoutMs = 60_000): Promise<Outcome> {
    const known = this.outcomes.get(id);
    if (known) return known;
    if (legs.reduce((sum, leg) => sum + leg.amount, 0n) !== 0n) throw new Error("unbalanced");
    this.outcomes.set(id, "pending");

    const holds = legs.map((leg) => E(leg.bank).reserve(leg.account, leg.amount));
    const reserved = Promise.all(holds).then(
      () => true,
      () => false,
    );
    const outcome = (await Promise.race([reserved, sleep(timeoutMs)])) ? "committed" : "refunded";

    this.outcomes.set(id, outcome);
    // Pipelined, so a late hold is released too.
    if (outcome === "committed") await Promise.all(holds.map((hold) => E(hold).commit()));
    else await Promise.allSettled(holds.map((hold) => E(hold).release()));
    return outcome;
  }
}
