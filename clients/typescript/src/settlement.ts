/** Typed methods for the shipped escrow and ledger. Accounts and amounts in their results are always `bigint`. */

import type { Client } from "./client.js";
import type { Ref } from "./values.js";

/** A `number` past 2^53 is refused, since it may have been rounded. */
export type Integer = number | bigint;
/** Ranges of accounts, with both ends included. */
export type Accounts = [Integer, Integer][];

export interface Leg {
  /** A teller. */
  ledger: Ref;
  account: Integer;
  /** Negative to pay, and positive to receive. */
  amount: Integer;
  memo?: Uint8Array;
  currency?: string;
}

export interface Settlement {
  /** From `newId`. Save it first: to repeat a settlement under its ID never pays twice. */
  id: string;
  legs: Leg[];
  /** Text for both parties' statements. */
  reference?: string;
  timeout_ms?: number;
  when?: Ref;
  note?: Uint8Array;
  wait_until?: "applied" | "decided";
}

export interface Status {
  id: string;
  outcome: "pending" | "committed" | "refunded";
  applied: boolean;
  funded?: boolean;
  /** Why it was refunded. */
  code?: string;
  reason?: string;
}

export interface Balance {
  account: bigint;
  balance: bigint;
  held: bigint;
  incoming: bigint;
}

export interface Party {
  ledger: string;
  account: bigint;
}

/** One line of a ledger's statement. */
export interface Entry {
  number: number;
  at: number | null;
  account: bigint;
  amount: bigint;
  balance: bigint;
  /** `null` for an opening balance. */
  id: string | null;
  payer?: Party;
  payee?: Party;
  reference?: string;
}

/** Part of a statement. Pass `next` back as `after` for the rest. */
export interface Statement {
  rows: Entry[];
  next: string;
  more: boolean;
}

export interface MandateTerms {
  debit: Accounts;
  credit?: Accounts;
  limit: Integer;
}

/** An escrow's root, or one of its desks. */
export class Escrow {
  constructor(
    readonly client: Client,
    readonly ref: Ref,
  ) {}

  /** With a saved `key`, a repeat waits for the first call's answer. Without, it gets the present status. */
  settle(settlement: Settlement, key?: string): Promise<Status> {
    return key === undefined
      ? this.client.call(this.ref, "settle", settlement)
      : this.client.callWithKey(key, this.ref, "settle", settlement);
  }

  status(id: string): Promise<Status | null> {
    return this.client.read(this.ref, "status", id);
  }

  /** Gives the ledger's teller. */
  connect(ledger: string, mandate: Ref): Promise<Ref> {
    return this.client.call(this.ref, "connect", ledger, mandate);
  }

  teller(ledger: string, debit: Accounts): Promise<Ref> {
    return this.client.call(this.ref, "teller", ledger, debit);
  }
}

/** A ledger's root, or one of its readers. */
export class Ledger {
  constructor(
    readonly client: Client,
    readonly ref: Ref,
  ) {}

  /** Gives how many were new. */
  openAccounts(first: Integer, count: number, balance: Integer): Promise<number> {
    return this.client.call(this.ref, "open_accounts", first, count, balance);
  }

  async balance(account: Integer): Promise<Balance> {
    const balance = await this.client.read<Balance>(this.ref, "balance", account);
    return widen(balance, "account", "balance", "held", "incoming");
  }

  async statement(after?: string, limit?: number): Promise<Statement> {
    const page = await this.client.read<Statement>(this.ref, "statement", after, limit);
    return { ...page, rows: page.rows.map(widenEntry) };
  }

  mandate(name: string, terms: MandateTerms): Promise<Ref> {
    return this.client.call(this.ref, "mandate", name, terms);
  }
}

function widenEntry(row: Entry): Entry {
  const entry = widen(row, "account", "amount", "balance");
  entry.payer &&= widen(entry.payer, "account");
  entry.payee &&= widen(entry.payee, "account");
  return entry;
}

function widen<Name extends string, T extends Record<Name, bigint>>(row: T, ...names: Name[]): T {
  return { ...row, ...Object.fromEntries(names.map((name) => [name, BigInt(row[name])])) };
}
