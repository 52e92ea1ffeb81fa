/**
 * Keeps one connection, to whichever copy of a kernel is serving.
 *
 * A leader that is paused, deaf or without power closes nothing, and may only be slow. So a request for a
 * stream stands by at each other copy, which grants it the moment that it serves in a later term. A leader
 * that is silent to this client, but answers through a follower, is used that way until it answers directly.
 */

import { setMaxListeners } from "node:events";
import { setTimeout } from "node:timers/promises";
import type { ConnectionOptions } from "node:tls";

import { Connection, DOUBTED_MS } from "./connection.js";
import { dial, origin, type Ask, type Stream } from "./dial.js";
import { unsent, type Failure } from "./errors.js";

const PROBE_GAP_MS = 25;
/** How long to leave a copy that is down, or will not have a standby. */
const STANDBY_GAP_MS = 200;
/** A relay that is no longer needed has this long to bring its last answers. */
const RELAY_GRACE_MS = 2_000;
const MAX_ADDRESSES = 16;
const NO_ANSWER = unsent("Unavailable", "no copy of the kernel answered in time", true);

export type Waiter = (found: Connection | Failure) => void;

export class Leader {
  /** Why there is no connection yet. */
  failure = NO_ANSWER;
  readonly #addresses: Set<string>;
  /** For each address that a kernel has listed, that kernel's ID. From here, the address may lead to another. */
  readonly #kernels = new Map<string, string | undefined>();
  readonly #trust: ConnectionOptions | undefined;
  readonly #waiters = new Set<Waiter>();
  /** Those that this search has found no use in asking again, as for a bad certificate. */
  readonly #hopeless = new Set<string>();
  #current: Connection | undefined;
  #search: AbortController | undefined;
  #standbys: AbortController | undefined;

  constructor(addresses: readonly string[], trust: ConnectionOptions | undefined) {
    if (addresses.length === 0) throw new TypeError("a client needs at least one address");
    this.#addresses = new Set(addresses.map(origin));
    this.#trust = trust;
  }

  get connection(): Connection | undefined {
    return this.#current?.isClosed ? undefined : this.#current;
  }

  /** Searches until `waiter` is given a connection or a final failure, or is withdrawn. */
  find(waiter: Waiter): void {
    this.#waiters.add(waiter);
    if (this.#search) return;
    const { signal } = (this.#search = newTasks());
    this.#hopeless.clear();
    this.#addresses.forEach((address) => void this.#probe(address, signal));
  }

  withdraw(waiter: Waiter): void {
    this.#waiters.delete(waiter);
  }

  close(): void {
    this.#endSearch(NO_ANSWER);
    this.#standbys?.abort();
    this.#current?.close("the client was closed");
  }

  #endSearch(found: Connection | Failure): void {
    this.#search?.abort();
    this.#search = undefined;
    this.#waiters.forEach((waiter) => waiter(found));
    this.#waiters.clear();
  }

  /** It outlasts its waiters a little, so that calls with a short time limit still come to a relay. */
  async #probe(address: string, signal: AbortSignal): Promise<void> {
    let [neededAt, redirectedAt] = [performance.now(), Infinity];
    for (let gapMs = PROBE_GAP_MS; !signal.aborted; gapMs = Math.min(1.1 * gapMs, STANDBY_GAP_MS)) {
      const now = performance.now();
      if (this.#waiters.size > 0) neededAt = now;
      if (now - neededAt > 2 * DOUBTED_MS) return this.#endSearch(NO_ANSWER);
      const failure = await this.#ask(address, { isRelayed: now - redirectedAt > DOUBTED_MS }, signal);
      if (failure) {
        if (failure.code === "NotLeader") redirectedAt = Math.min(redirectedAt, now);
        this.#note(address, failure, signal);
      }
      await pause(gapMs);
    }
  }

  #note(address: string, failure: Failure, signal: AbortSignal): void {
    this.failure = failure;
    this.#hopeless[failure.retry ? "delete" : "add"](address);
    if (this.#hopeless.size === this.#addresses.size) return this.#endSearch(failure);
    const named = this.#learn(address, failure.leader);
    if (named) void this.#probe(named, signal);
  }

  /** An address that a copy names, if it is new. Tokens that travel under TLS never go on without it. */
  #learn(source: string, leader: unknown): string | undefined {
    const safe = source.startsWith("https:") ? /^https:\/\// : /^https?:\/\//;
    if (typeof leader !== "string" || !safe.test(leader) || !URL.canParse(leader)) return undefined;
    const named = origin(leader);
    if (this.#addresses.has(named) || this.#addresses.size >= MAX_ADDRESSES) return undefined;
    this.#addresses.add(named);
    return named;
  }

  async #ask(address: string, ask: Ask, signal: AbortSignal): Promise<Failure | undefined> {
    const result = await dial(address, this.#trust, { ...ask, kernel: this.#kernels.get(address) }, signal);
    if ("code" in result) return signal.aborted ? undefined : result;
    const connection = new Connection(result);
    // A leader that had only stalled answers the old connection too.
    if (result.isRelayed && this.connection) await pause(STANDBY_GAP_MS);
    if (signal.aborted || connection.isClosed || !this.#isBetter(result))
      connection.close("it is not needed");
    else this.#adopt(connection);
    return undefined;
  }

  #isBetter({ term, isRelayed }: Stream): boolean {
    const current = this.connection;
    if (!current) return true;
    if (term !== current.stream.term) return term > current.stream.term;
    return isRelayed ? current.isDoubted : current.stream.isRelayed;
  }

  #adopt(connection: Connection): void {
    const [old, { address, term, copies }] = [this.connection, connection.stream];
    this.#current = connection;
    this.failure = NO_ANSWER;
    if (old?.stream.isRelayed && old.stream.term === term && !old.isDoubted) {
      void pause(RELAY_GRACE_MS).then(() => old.close("the leader can be reached directly again"));
    } else {
      old?.close("another copy has taken over");
    }
    this.#endSearch(connection);
    this.#standbys?.abort();
    const { signal } = (this.#standbys = newTasks());
    for (const copy of copies.slice(1)) {
      const named = this.#learn(address, copy);
      if (named) this.#kernels.set(named, copies[0]);
    }
    this.#addresses.forEach((other) => void this.#standBy(other, connection, signal));
  }

  async #standBy(address: string, connection: Connection, signal: AbortSignal): Promise<void> {
    void this.#goRound(address, connection, signal);
    const { stream } = connection;
    // A relay makes way for a direct stream in the same term.
    const after = Math.max(0, stream.term - Number(stream.isRelayed));
    while (!signal.aborted && address !== stream.address) {
      const began = performance.now();
      const failure = await this.#ask(address, { after }, signal);
      const named = this.#learn(address, failure?.leader);
      if (named) void this.#standBy(named, connection, signal);
      await pause(Math.max(1, began + STANDBY_GAP_MS - performance.now()));
    }
  }

  /** The address in use is asked too, since a balancer there may have found a later leader. */
  async #goRound(address: string, connection: Connection, signal: AbortSignal): Promise<void> {
    const isRelayed = address !== connection.stream.address;
    while (!signal.aborted && !connection.isClosed) {
      if (connection.isDoubted) await this.#ask(address, { isRelayed }, signal);
      await pause(STANDBY_GAP_MS);
    }
  }
}

function newTasks(): AbortController {
  const tasks = new AbortController();
  setMaxListeners(0, tasks.signal);
  return tasks;
}

/** Only an open request keeps the process alive. */
function pause(ms: number): Promise<void> {
  return setTimeout(ms, undefined, { ref: false });
}
