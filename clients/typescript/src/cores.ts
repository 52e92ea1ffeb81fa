/** Typed methods for a bank whose accounts are in its own core. Times are milliseconds since the Unix epoch. */

import type { Details, Order, Payment, Return } from "./payments.js";
import type { Feed } from "./settlement.js";
import { Typed } from "./typed.js";

export type CoreState =
  "offered" | "accepted" | "declined" | "committed" | "released" | "too_old" | "unknown";

interface Told {
  key: string;
  direction: "in" | "out";
  id: string;
  /** The other one. */
  bank: string;
  /** The ledger's account that pays. */
  account: bigint;
  amount: bigint;
  /** Money that moved with no offer has none. */
  deadline?: number;
  code?: string;
  reason?: string;
  details?: Details;
}

export interface CorePayment extends Told {
  state: CoreState;
}

/** Its `key` and `event` may come again. */
export interface CoreRow extends Told {
  number: number;
  at: number;
  event: "offered" | "committed" | "released";
  reference?: string;
}

/** With no `code`, the offer is accepted. */
export interface Verdict {
  key: string;
  code?: string;
  reason?: string;
}

/** What a bank's `core` gives. What its `payer` gives has only `pay`. */
export class Core extends Typed {
  pay(order: Order): Promise<Payment> {
    return this.callById("pay", [order]);
  }

  terms(): Promise<{ account: bigint; currency: string | null }> {
    return this.read("terms");
  }

  returnPayment(terms: Return): Promise<Payment> {
    return this.callById("return_payment", [terms]);
  }

  /**
   * It waits up to 20 s for a row. An end has details only if `whole` is true. After a page with `last_shared`,
   * answer again each offer that has no end.
   */
  follow(after?: string, limit?: number, whole?: boolean): Promise<Feed<CoreRow> & { last_shared?: number }> {
    return this.read("follow", after, limit, whole);
  }

  /** Up to 1,000. The first verdict on an offer stands. */
  answer(verdicts: Verdict[]): Promise<CoreState[]> {
    return this.callById("answer", [verdicts]);
  }

  /** A bank's root and its readers have this too. */
  lookUp(id: string): Promise<CorePayment[]> {
    return this.read("look_up", id);
  }
}
