/** What the typed methods have in common. */

import type { Client } from "./client.js";
import type { Ref } from "./values.js";

const WIDE = new Set("account amount balance held incoming net paid_today doubtful payment day".split(" "));

/**
 * Accounts and amounts in its results are always `bigint`, and deadlines always `number`, since a sum that mixes
 * the two kinds throws. A deadline past the last safe integer is given as that.
 */
export abstract class Typed {
  constructor(
    readonly client: Client,
    readonly ref: Ref,
  ) {}

  protected async call<T>(method: string, ...args: unknown[]): Promise<T> {
    return widen(await this.client.call<T>(this.ref, method, ...args));
  }

  /** For a method whose arguments have an ID. */
  protected async callById<T>(method: string, args: unknown[], key?: string): Promise<T> {
    return widen(await this.client.callRepeatable<T>(key, this.ref, method, ...args));
  }

  protected async read<T>(method: string, ...args: unknown[]): Promise<T> {
    return widen(await this.client.read<T>(this.ref, method, ...args));
  }
}

function widen<T>(value: T): T {
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return value;
  for (const [name, field] of Object.entries(value)) {
    if (typeof field === "number" && WIDE.has(name)) Object.assign(value, { [name]: BigInt(field) });
    else if (typeof field === "bigint" && name === "deadline")
      Object.assign(value, { deadline: Number.MAX_SAFE_INTEGER });
    else widen(field);
  }
  return value;
}
