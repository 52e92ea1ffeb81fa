/** Typed methods for the shipped bank, hub and screen. Times are milliseconds since the Unix epoch. */

import type { Entry, Feed, Integer, Page, Party } from "./settlement.js";
import { Typed } from "./typed.js";
import type { Ref } from "./values.js";

export interface Alias {
  alias: string;
  account: Integer;
  name: string;
  reveal?: "name" | "name_if_close" | "match" | "nothing";
  /** The account that has it now, if it is to move. */
  moved_from?: Integer;
}

export interface Checked {
  result: "match" | "close_match" | "no_match" | "unchecked";
  name?: string;
}

/** Up to 8,192 bytes in all. Accounts are text, such as IBANs. */
export interface Details {
  payer: { account: string; name: string };
  payee: { account: string; name: string };
  end_to_end_id?: string;
  remittance?: string;
  data?: Uint8Array;
  /** Only `returnPayment` sets it. */
  return_of?: string;
}

export interface Order {
  /** Save it first: to repeat an order under its ID never pays twice. */
  id: string;
  account: Integer;
  /** Text is `ALIAS@BANK`. */
  to: string | { ledger: string; account: Integer };
  amount: Integer;
  reference?: string;
  /** Pay only if the alias is in this name. */
  name?: string;
  /** Wait for funds. A higher priority, up to 255, is paid first. */
  queue?: { deadline: number; priority?: number };
  /** If funds are short, fail and leave the ID unused. */
  may_wait?: boolean;
  /** No commit is decided after it. */
  deadline?: number;
  /** With these it goes to `@BANK`, and is first offered to that one's core. */
  details?: Details;
}

export interface Payment {
  id: string;
  outcome: "requested" | "queued" | "pending" | "committed" | "refunded" | "refused";
  account: bigint;
  payee: Party;
  amount: bigint;
  reference?: string;
  name?: string;
  deadline?: number;
  priority?: number;
  code?: string;
  reason?: string;
}

export interface Return {
  /** The first payment's ID, and the account that it paid. */
  payment: string;
  account: Integer;
  /** By default, all that is left. */
  amount?: Integer;
  /** From 1, which is the default. A repeat of a part returns nothing more. */
  part?: number;
  reference?: string;
  payer?: Party;
  /** Needed if the first payment had details. */
  deadline?: number;
  details?: Details;
}

export interface RequestToPay<Int = Integer> {
  id: string;
  /** The account that is to be paid. */
  account: Int;
  /** `ALIAS@BANK`. */
  payer: string;
  amount: Int;
  expires: number;
  reference?: string;
  /** The payee's, for the payer to see. */
  name?: string;
}

export interface RequestStatus {
  state: "open" | "paid" | "declined" | "expired" | "failed";
  terms: RequestToPay<bigint>;
}

export interface Notice {
  number: number;
  at: number;
  payment?: Payment;
  request?: RequestStatus;
}

export interface SettlementWindow {
  number: number;
  closed: number | null;
  /** `net` is what the other members owe that one. */
  positions: { ledger: string; currency: string | null; net: bigint }[];
}

/** A bank's root, or one of its readers. */
export class Bank extends Typed {
  join(hub: string): Promise<null> {
    return this.call("join", hub);
  }

  useCore(account: Integer): Promise<null> {
    return this.call("use_core", account);
  }

  /** For a `Core`. */
  core(): Promise<Ref> {
    return this.call("core");
  }

  /** It has only `pay`. With `holders`, it pays only from those accounts of a core. */
  payer(accounts: [Integer, Integer][], holders?: string[]): Promise<Ref> {
    return this.call("payer", accounts, holders);
  }

  revokeGiven(given: Ref): Promise<null> {
    return this.call("revoke_given", given);
  }

  setAliases(aliases: Alias[]): Promise<null> {
    return this.call("set_aliases", aliases);
  }

  removeAliases(aliases: string[]): Promise<null> {
    return this.call("remove_aliases", aliases);
  }

  checkPayee(to: string, name?: string): Promise<Checked> {
    return this.read("check_payee", to, name);
  }

  pay(order: Order): Promise<Payment> {
    return this.callById("pay", [order]);
  }

  /** With `wait`, it waits up to 20 s for an open one to end. */
  payment(account: Integer, id: string, wait?: boolean): Promise<Payment | null> {
    return this.read("payment", account, id, wait);
  }

  queued(account: Integer, after?: string): Promise<Page<Payment>> {
    return this.read("queued", account, after);
  }

  cancel(account: Integer, id: string): Promise<Payment> {
    return this.callById("cancel", [account, id]);
  }

  returnPayment(terms: Return): Promise<Payment> {
    return this.callById("return_payment", [terms]);
  }

  /** A repeat says how it stands. */
  request(request: RequestToPay): Promise<RequestStatus> {
    return this.callById("request", [request]);
  }

  requests(account: Integer, after?: string): Promise<Page<Payment>> {
    return this.read("requests", account, after);
  }

  accept(account: Integer, id: string): Promise<Payment> {
    return this.callById("accept", [account, id]);
  }

  decline(account: Integer, id: string): Promise<Payment> {
    return this.callById("decline", [account, id]);
  }

  statement(
    account: Integer,
    period?: { since?: number; before?: number },
    after?: string,
  ): Promise<Page<Entry> & { whole_since?: number }> {
    return this.read("statement", account, period, after);
  }

  async balanceAt(account: Integer, time: number): Promise<bigint> {
    return BigInt(await this.read<Integer>("balance_at", account, time));
  }

  currency(): Promise<string | null> {
    return this.read("currency");
  }

  /** It waits up to 20 s for a notice. After a restore, the rows after the number `last_shared` come anew. */
  follow(after?: string): Promise<Feed<Notice> & { last_shared?: number }> {
    return this.read("follow", after);
  }

  /** With no number, the open one. */
  window(number?: number): Promise<SettlementWindow> {
    return this.read("window", number);
  }

  windowPayments(
    number: number,
    after?: number,
  ): Promise<Page<{ id: string; payer?: Party; amount: bigint }, number>> {
    return this.read("window_payments", number, after);
  }
}

/** A hub's root, or one of its readers. */
export class Hub extends Typed {
  /** `bank` is that vat's address. */
  admit(ledger: string, bank: string): Promise<null> {
    return this.call("admit", ledger, bank);
  }

  expel(ledger: string): Promise<null> {
    return this.call("expel", ledger);
  }

  closeWindow(number: number): Promise<SettlementWindow> {
    return this.call("close_window", number);
  }

  /** With no number, the open one. */
  window(number?: number): Promise<SettlementWindow> {
    return this.read("window", number);
  }

  /** The `payer` is needed if several have paid under the ID. */
  windowOf(id: string, payer?: { ledger: string; account: Integer }): Promise<number | null> {
    return this.read("window_of", id, payer);
  }
}

/** A screen's root. */
export class Screen extends Typed {
  /** `legs` are all that the settlement has at screened accounts. */
  agree(
    id: string,
    legs: { ledger?: string; currency?: string; account: Integer; amount: Integer }[],
    until: number,
  ): Promise<null> {
    return this.call("agree", id, legs, until);
  }
}
