import type { ConnectionOptions } from "node:tls";

import { Doubts } from "./ages.js";
import type { Restored } from "./connection.js";
import { unsent } from "./errors.js";
import { newKey } from "./ids.js";
import { Leader } from "./leader.js";
import type { RefTo, Remote } from "./remote.js";
import { Room } from "./room.js";
import { Tries, type Route } from "./tries.js";
import { encode, Ref } from "./values.js";

/** The gateway's limit on a line, less room for its `id` and age. */
const MAX_REQUEST_BYTES = (4 << 20) - 64;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const CLOSED = unsent("Unavailable", "the client was closed", false);

/** What a look-up that does not wait gives while its call or promise is open. */
export const PENDING = Symbol("pending");

export interface ClientOptions {
  /** Bounds each request with all its retries. The default is 90,000, and `Infinity` waits for ever. */
  timeoutMs?: number;
  /** Whom to trust at `https` addresses, such as `{ ca }`. The default is Node's authorities. */
  tls?: ConnectionOptions;
  /** Gives the W3C `traceparent` of the code that calls, if any. A kernel before 0.6 refuses such a call. */
  traceparent?: () => string | undefined;
}

/**
 * A client of one kernel. Its requests share one stream, which is opened on first use. Concurrent calls may
 * run in any order, since one may be retried while another is not.
 */
export class Client {
  readonly #route: Route;
  readonly #timeoutMs: number;
  readonly #traceparent: ClientOptions["traceparent"];
  readonly #open = new Set<Tries>();
  #isClosed = false;

  /** `addresses` are the kernel's copies. */
  constructor(
    addresses: string | readonly string[],
    { timeoutMs = 90_000, tls, traceparent }: ClientOptions = {},
  ) {
    const leader = new Leader([addresses].flat(), tls);
    this.#route = { leader, refused: new Room(5), doubts: new Doubts() };
    this.#timeoutMs = timeoutMs;
    this.#traceparent = traceparent;
  }

  /** A client of the kernel that a capability URL names, and that URL's reference. */
  static forUrl(url: string, options?: ClientOptions): [Client, Ref] {
    const ref = new Ref(url);
    return [new Client(url, options), ref];
  }

  /**
   * The last restore that an answer to this client has named. If a call's key was first used within it, an
   * earlier try may have run and had another answer. It is set before that call settles.
   */
  get restored(): Restored | undefined {
    return this.#route.restored;
  }

  /** Calls a method under a fresh idempotency key, and gives its result. */
  call<T = unknown>(target: Ref, method: string, ...args: unknown[]): Promise<T> {
    return this.#request("call", target, { method, args, key: newKey() }, false);
  }

  /** Repeating this with the same target and key, even after a restart, gives the same outcome. */
  async callWithKey<T = unknown>(key: string, target: Ref, method: string, ...args: unknown[]): Promise<T> {
    if (typeof key !== "string") throw new TypeError("an idempotency key is text");
    return this.#request("call", target, { method, args, key }, true);
  }

  /**
   * Calls a method that is safe to run twice, as a payment with an ID is, under this key or a fresh one. If
   * a restore has lost the key, it runs again, where another call fails as `KeyLost`.
   */
  async callRepeatable<T = unknown>(
    key: string | undefined,
    target: Ref,
    method: string,
    ...args: unknown[]
  ): Promise<T> {
    if (key !== undefined && typeof key !== "string") throw new TypeError("an idempotency key is text");
    return this.#request("call", target, { method, args, key: key ?? newKey() }, key !== undefined, true);
  }

  /** Calls a method that changes nothing, so that the kernel stores nothing. It may run more than once. */
  read<T = unknown>(target: Ref, method: string, ...args: unknown[]): Promise<T> {
    return this.#request("call", target, { method, args }, false);
  }

  /** An object whose methods are those of the class `T`. Each is a `call`. */
  object<T>(target: RefTo<T> | string): Remote<T> {
    const ref = typeof target === "string" ? new Ref(target) : target;
    const get = (_: object, name: string | symbol): unknown =>
      typeof name === "string" && name !== "then" && name !== "toJSON"
        ? (...args: unknown[]): Promise<unknown> => this.call(ref, name, ...args)
        : undefined;
    return new Proxy({}, { get }) as Remote<T>;
  }

  /** The result of the call that had this key. It is `Refused` if backpressure turned that call back. */
  outcome<T = unknown>(target: Ref, key: string): Promise<T>;
  outcome<T = unknown>(target: Ref, key: string, options: { wait: boolean }): Promise<T | typeof PENDING>;
  outcome(target: Ref, key: string, { wait } = { wait: true }): Promise<unknown> {
    return this.#request("outcome", target, { key, wait }, true);
  }

  /** The value of a promise that a result held. */
  promise<T = unknown>(promise: Ref): Promise<T>;
  promise<T = unknown>(promise: Ref, options: { wait: boolean }): Promise<T | typeof PENDING>;
  promise(promise: Ref, { wait } = { wait: true }): Promise<unknown> {
    return this.#request("outcome", promise, { wait }, false);
  }

  /** Keeps a URL past its lease, until it is revoked. */
  pin(url: Ref): Promise<void> {
    return this.#request("pin", url, {}, false);
  }

  /** Ends one URL, and lets go of its reference. Revoking it again is no error. */
  revoke(url: Ref): Promise<void> {
    return this.#request("revoke", url, {}, false);
  }

  /** Fails the requests that are open. Their calls may carry on. */
  close(): void {
    this.#isClosed = true;
    this.#open.forEach((tries) => tries.stop(CLOSED));
    this.#route.leader.close();
  }

  async #request<T>(
    op: string,
    target: Ref,
    { args, ...line }: { method?: string; args?: unknown[]; key?: string; wait?: boolean },
    isKeyGiven: boolean,
    isRepeatable = false,
  ): Promise<T> {
    if (!(target instanceof Ref))
      throw new TypeError("a request's target is a `Ref`, as from `new Ref(url)`");
    const traceparent = op === "call" ? this.#traceparent?.() : undefined;
    // The arguments come last, so that a refusal need not read them.
    const whole = encode({
      op,
      ref: target.token,
      ...line,
      ...(traceparent && { traceparent }),
      ...(args && { args }),
    });
    const fields = whole.slice(1, -1);
    const [key, isLookUp] = [line.key, op === "outcome"];
    const agedAt = key === undefined || isLookUp || isRepeatable ? undefined : target.token;
    const tries = new Tries({ fields, key, isKeyGiven, isLookUp, agedAt }, this.#route);
    if (this.#isClosed) throw tries.judge(CLOSED);
    if (Buffer.byteLength(fields) > MAX_REQUEST_BYTES) {
      throw tries.judge(unsent("TooLarge", "a request may take 4 MiB of JSON", false));
    }
    // This timer also keeps the process alive.
    const timer = setInterval(() => this.#expire(tries), Math.min(this.#timeoutMs, LONGEST_TIMER_MS));
    this.#open.add(tries);
    try {
      const answer = await tries.run();
      return (answer.pending ? PENDING : answer.result) as T;
    } finally {
      clearInterval(timer);
      this.#open.delete(tries);
      this.#route.refused.admit();
    }
  }

  #expire(tries: Tries): void {
    if (this.#timeoutMs > LONGEST_TIMER_MS) return;
    tries.stop(unsent("TimedOut", `no outcome within ${this.#timeoutMs} ms`, true));
  }
}
