import { E, Stored, StoredMap, type Ref } from "@vatkeep/vat";

/** The vat's root. A stored object's fields are durable. A `StoredMap` is stored entry by entry, so it can be any size. */
export default class Counter extends Stored {
  /** Any other call on the root gets a line in the record of actions, for good. */
  static routine = { payments: ["add", "addToBoth"], reads: ["total", "reached"] };

  private sum = 0;
  private history = new StoredMap<number, number>();

  /** A plain method is one transaction. If it throws, nothing has changed. Its arguments are checked against their types. */
  add(amount: number): number {
    if (amount < 1) throw new Error("add at least 1");
    this.sum += amount;
    this.history.set(this.sum, Date.now());
    return this.sum;
  }

  total(): number {
    return this.sum;
  }

  /** When the total first reached `total`. */
  reached(total: number): number | undefined {
    const [time] = this.history.values({ from: total });
    return time;
  }

  /** An `async` method commits at each `await`, and carries on after crashes and cuts. */
  async addToBoth(other: Ref<Counter>, amount: number): Promise<number> {
    const theirs = await E(other).add(amount);
    const ours = this.add(amount);
    console.info(`the totals are now ${ours} and ${theirs}`);
    return ours + theirs;
  }
}
