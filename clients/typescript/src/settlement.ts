/** Typed methods for the shipped escrow and ledger. Accounts and amounts in their results are always `bigint`. */

import { Typed } from "./typed.js";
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
  /** If funds are short, fail and leave the ID unused. */
  may_wait?: boolean;
  /** The ID is the one paying account's own, so others may use it too. */
  id_per_payer?: boolean;
}

export interface Status {
  id: string;
  /** The account whose own ID that is. */
  payer?: Party;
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
  /** If a restore has left `at` a guess: the earliest and the latest that it can be. */
  between?: [number, number];
  account: bigint;
  amount: bigint;
  /** `null` for a line that a recovery wrote. */
  balance: bigint | null;
  /** `null` for an opening balance. */
  id: string | null;
  payer?: Party;
  payee?: Party;
  reference?: string;
}

/** Part of a listing. Pass `next` back as `after` for the rest. */
export interface Page<Row, Cursor = string> {
  rows: Row[];
  next: Cursor | null;
}

/** A listing that can be followed, so its `next` never ends. */
export interface Feed<Row> extends Page<Row> {
  next: string;
  more: boolean;
}

export type Statement = Feed<Entry>;

export interface MandateTerms {
  debit: Accounts;
  credit?: Accounts;
  limit: Integer;
}

/** One account pays many. It may be sent again, and pays nothing twice. */
export interface PaymentFile {
  id: string;
  payer: { ledger: Ref; account: Integer };
  /** The payees' tellers. */
  ledgers: Ref[];
  items: [place: number, account: Integer, amount: Integer, reference?: string][];
  /** For a file that goes in parts: how many items it has in all, and the place of the first of these. */
  count?: number;
  first?: number;
  timeout_ms?: number;
}

export interface FileStatus {
  id: string;
  count: number;
  received: number;
  committed: number;
  refunded: number;
  refused: number;
  done: boolean;
}

export interface ItemOutcome {
  item: number;
  /** It has none if it was refused. */
  outcome?: "committed" | "refunded";
  code?: string;
  reason?: string;
}

export interface Decided {
  number: number;
  at: number;
  id: string;
  /** The account whose own ID that is. */
  payer?: Party;
  outcome: "committed" | "refunded";
  /** It has none if it was `settled_by` another escrow. */
  legs: { leg: number; ledger: string | Integer; account: bigint; amount: bigint }[];
  settled_by?: string;
  code?: string;
  reason?: string;
  reference?: string;
}

export interface Recovery {
  open: boolean;
  directory?: string;
  fetched: number;
  waits_for: { party: string; name?: string; why: string }[];
}

export type Freeze = "all" | "debits" | "credits";

export interface Controls {
  frozen: Freeze | null;
  closed: boolean;
  limits: { payment: bigint | null; day: bigint | null; day_starts_ms: number };
  paid_today: bigint;
  /** The part of that which a restore gave back, and which may have been paid earlier. */
  doubtful?: bigint;
}

/** The methods by which an escrow's or a ledger's root recovers. */
export abstract class Recovering extends Typed {
  recovery(): Promise<Recovery> {
    return this.read("recovery");
  }

  enrol(directory: string, key?: string): Promise<null> {
    return this.call("enrol", directory, key);
  }

  recoveryKey(): Promise<string> {
    return this.read("recovery_key");
  }

  openWithout(party: string): Promise<null> {
    return this.call("open_without", party);
  }

  gone(party: string): Promise<null> {
    return this.call("gone", party);
  }
}

/** An escrow's root, or one of its desks or readers. */
export class Escrow extends Recovering {
  /** With a saved `key`, a repeat waits for the first call's answer. Without, it gets the present status. */
  settle(settlement: Settlement, key?: string): Promise<Status> {
    return this.callById("settle", [settlement], key);
  }

  status(id: string): Promise<Status | null> {
    return this.client.read(this.ref, "status", id);
  }

  /** For a settlement with `id_per_payer`, such as a bank's payment. */
  statusOf(id: string, payer: { ledger: string; account: Integer }): Promise<Status | null> {
    return this.read("status_of", id, payer);
  }

  submitFile(file: PaymentFile): Promise<FileStatus> {
    return this.callById("submit_file", [file]);
  }

  file(id: string): Promise<FileStatus | null> {
    return this.read("file", id);
  }

  /** It waits up to 20 s for the next item to end. */
  fileOutcomes(id: string, after?: number): Promise<Page<ItemOutcome, number>> {
    return this.read("file_outcomes", id, after);
  }

  outcomes(after?: string, filter?: { ledger?: string; since?: number }): Promise<Feed<Decided>> {
    return this.read("outcomes", after, null, filter);
  }

  /** Gives the ledger's teller. */
  connect(ledger: string, mandate: Ref): Promise<Ref> {
    return this.client.call(this.ref, "connect", ledger, mandate);
  }

  /** Gives a teller with which a leg can only pay into that member's ledger. */
  payee(member: string): Promise<Ref> {
    return this.client.call(this.ref, "payee", member);
  }

  teller(ledger: string, debit: Accounts): Promise<Ref> {
    return this.client.call(this.ref, "teller", ledger, debit);
  }
}

/** A ledger's root, or one of its readers. */
export class Ledger extends Recovering {
  /** Gives how many were new. */
  openAccounts(first: Integer, count: number, balance: Integer): Promise<number> {
    return this.client.call(this.ref, "open_accounts", first, count, balance);
  }

  balance(account: Integer): Promise<Balance> {
    return this.read("balance", account);
  }

  statement(after?: string, limit?: number): Promise<Statement> {
    return this.read("statement", after, limit);
  }

  freeze(account: Integer, what?: Freeze): Promise<Controls> {
    return this.call("freeze", account, what);
  }

  unfreeze(account: Integer): Promise<Controls> {
    return this.call("unfreeze", account);
  }

  closeAccount(account: Integer): Promise<Controls> {
    return this.call("close_account", account);
  }

  /** The account's day begins `day_starts_ms` after midnight in UTC. */
  limitAccount(
    account: Integer,
    limits: { payment?: Integer; day?: Integer; day_starts_ms?: number },
  ): Promise<Controls> {
    return this.call("limit_account", account, limits);
  }

  controls(account: Integer): Promise<Controls> {
    return this.read("controls", account);
  }

  /** `hook` is a vat's address. By default it is asked about every credit, and no debit. */
  screen(screening: { hook: string; credits?: Accounts; debits?: Accounts }): Promise<null> {
    return this.call("screen", screening);
  }

  endScreening(): Promise<null> {
    return this.call("end_screening");
  }

  conflicts(after?: string): Promise<Page<string>> {
    return this.read("conflicts", after);
  }

  dismiss(conflict: string): Promise<null> {
    return this.call("dismiss", conflict);
  }

  mandate(name: string, terms: MandateTerms): Promise<Ref> {
    return this.client.call(this.ref, "mandate", name, terms);
  }
}
