/**
 * One stream to one copy, with no retries. Every request that is not cancelled gets exactly one answer.
 * When the stream ends, those still open fail as in doubt, unless they were still held.
 */

import type { Stream } from "./dial.js";
import { unsent, type Failure } from "./errors.js";
import { Holding, MARK_ID } from "./holding.js";
import { decode } from "./values.js";

const SHED = unsent("Busy", "the kernel is not reading requests as fast as they are made", true);
/** While requests are open and nothing arrives, the gateway is pinged this often. */
const PING_MS = 100;
/** A stream that brings no answer and no pulse for this long is doubted, and then given up. */
export const DOUBTED_MS = 1_000;
const DEAD_MS = 15_000;

export interface Answer {
  id?: number;
  result?: unknown;
  pending?: boolean;
  error?: Failure;
  /** The kernel was restored lately, and may have lost an earlier try under this key. */
  restored?: Restored;
}

/** A kernel has lost the keys that were first used between these times, which are milliseconds since 1970. */
export interface Restored {
  from: number;
  at: number;
}

export class Connection {
  isClosed = false;
  /** It has been silent for long enough to look for another way to the leader. */
  isDoubted = false;
  readonly #open = new Map<number, (answer: Answer) => void>();
  readonly #holding = new Holding((id, fields) => this.#write(id, fields));
  #lastId = 0;
  #unsent = "";
  #unread = "";
  /** Counted in pings, so that a pause of this process is not taken for the kernel's. */
  #silentMs = 0;
  #pinger: NodeJS.Timeout | undefined;

  constructor(readonly stream: Stream) {
    stream.socket
      .setEncoding("utf8")
      .on("data", (text: string) => this.#read(text))
      .on("error", (error) => this.close(error.message))
      .on("end", () => this.close("it closed the connection"))
      .on("close", () => this.close("it closed the connection"));
  }

  /** `fields` are those of the request's line, but for its `id`, which this returns. */
  send(fields: string, answer: (answer: Answer) => void): number {
    const id = ++this.#lastId;
    if (this.isClosed) {
      answer({ error: unsent("Unavailable", "the connection has closed", true) });
    } else {
      this.#open.set(id, answer);
      this.#pinger ??= setInterval(() => this.#ping(), PING_MS).unref();
      this.#holding.offer(id, fields);
    }
    return id;
  }

  /** Stops waiting for a request. Its call carries on, unless this returns that it was never written. */
  cancel(id: number): boolean {
    const wasHeld = this.#holding.withdraw(id);
    if (this.#open.delete(id) && !wasHeld) this.#write(id, '"op":"cancel"');
    return wasHeld;
  }

  close(why: string): void {
    if (this.isClosed) return;
    this.isClosed = true;
    clearInterval(this.#pinger);
    this.stream.reset();
    const message = `no answer came from ${this.stream.address}: ${why}`;
    const error: Failure = { code: "Interrupted", effect: "in_doubt", message, retry: true };
    const held = unsent("Unavailable", message, true);
    this.#open.forEach((answer, id) => answer({ error: this.#holding.withdraw(id) ? held : error }));
    this.#open.clear();
  }

  #write(id: number, fields: string): void {
    if (this.#unsent === "") process.nextTick(() => this.#flush());
    this.#unsent += `{"id":${id},${fields}}\n`;
  }

  #flush(): void {
    if (!this.isClosed) this.stream.socket.write(this.#unsent);
    this.#unsent = "";
  }

  #read(text: string): void {
    this.#silentMs = 0;
    this.isDoubted = false;
    const lines = text.split("\n");
    lines[0] = this.#unread + lines[0];
    this.#unread = lines.pop()!;
    for (const line of lines) {
      let answer: Answer;
      try {
        answer = { ...(decode(line) as Answer) };
      } catch (error) {
        return this.close(`it sent a malformed line: ${String(error)}`);
      }
      if (answer.id === undefined) return this.close(String(answer.error?.message));
      if (answer.id === MARK_ID) this.#holding.release().forEach((id) => this.#pass(id, { error: SHED }));
      else this.#pass(answer.id, answer);
    }
  }

  #pass(id: number, answer: Answer): void {
    this.#open.get(id)?.(answer);
    this.#open.delete(id);
  }

  #ping(): void {
    if (this.#open.size === 0 && this.#silentMs === 0) {
      clearInterval(this.#pinger);
      this.#pinger = undefined;
      return;
    }
    if (this.#silentMs > DEAD_MS) return this.close(`it has been silent for ${this.#silentMs / 1000} s`);
    this.isDoubted = this.#silentMs > DOUBTED_MS;
    this.#holding.tick();
    if (this.#silentMs > 0) this.#write(0, '"op":"ping"');
    this.#silentMs += PING_MS;
  }
}
