/**
 * The calls that the kernel had no room for, or that were shed. Each waits for another of the client's calls
 * to end, which is the sign of room. So retries come no faster than answers do, plus a trickle.
 */
export class Room {
  readonly #waiting = new Set<() => void>();
  #trickle: NodeJS.Timeout | undefined;

  constructor(readonly trickleMs: number) {}

  /** Returns how to stop waiting. */
  wait(wake: () => void): () => void {
    this.#waiting.add(wake);
    this.#trickle ??= setInterval(() => this.admit(), this.trickleMs).unref();
    return () => this.#waiting.delete(wake);
  }

  /** Returns whether a call was waiting. */
  admit(): boolean {
    for (const wake of this.#waiting) {
      this.#waiting.delete(wake);
      wake();
      return true;
    }
    clearInterval(this.#trickle);
    this.#trickle = undefined;
    return false;
  }
}
