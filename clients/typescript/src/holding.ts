/**
 * Bounds in time what a stream has written and its kernel has not read.
 *
 * One ping at a time, the *mark*, follows the requests. While it is late, new requests are held. They then go
 * in portions, each with a mark behind it, that grow or shrink to what the kernel reads in time. The first mark
 * goes ahead of every request, so that no queue is taken for distance.
 *
 * Only a standing delay sheds a held request. Each mark that comes back adds its delay to their waits, but no
 * more than `LATE_MS`. So a stall, a failover or one long request counts for little, and distance for nothing.
 */

/** A mark is late once it has taken this much longer than the fastest. */
const LATE_MS = 250;
const SHED_AFTER_MS = 1_000;
const FIRST_PORTION = 64 << 10;
const LEAST_PORTION = 4 << 10;
export const MARK_ID = Number.MAX_SAFE_INTEGER;

export class Holding {
  /** In the order that they came, each with what `#delayedMs` was then. */
  readonly #held = new Map<number, { fields: string; sinceMs: number }>();
  /** While requests are held, how much text goes behind each mark. */
  #portion: number | undefined;
  #markedAt: number | undefined;
  #hasUnmarked = false;
  #fastestMs: number | undefined;
  /** The sum of the delays that count. */
  #delayedMs = 0;

  constructor(readonly write: (id: number, fields: string) => void) {}

  /** Writes a request, unless it must wait. */
  offer(id: number, fields: string): void {
    if (this.#portion === undefined) {
      if (this.#fastestMs === undefined && this.#markedAt === undefined) this.#mark();
      this.#hasUnmarked = true;
      this.write(id, fields);
    } else {
      this.#held.set(id, { fields, sinceMs: this.#delayedMs });
    }
  }

  /** Returns whether the request was held, and so will never be written. */
  withdraw(id: number): boolean {
    return this.#held.delete(id);
  }

  /** Call it often while requests are open. */
  tick(): void {
    if (this.#markedAt === undefined) {
      if (this.#hasUnmarked) this.#mark();
    } else if (performance.now() - this.#markedAt > (this.#fastestMs ?? 0) + LATE_MS) {
      this.#portion ??= FIRST_PORTION;
    }
  }

  /** The mark has come back. Writes the next portion, and returns the requests that are shed. */
  release(): number[] {
    const now = performance.now();
    const tookMs = now - (this.#markedAt ?? now);
    this.#markedAt = undefined;
    this.#fastestMs = Math.min(this.#fastestMs ?? tookMs, tookMs);
    const delayMs = tookMs - this.#fastestMs;
    this.#delayedMs += Math.min(delayMs, LATE_MS);
    if (this.#portion === undefined) return [];
    const portion = delayMs > LATE_MS ? Math.max(LEAST_PORTION, this.#portion / 2) : 2 * this.#portion;
    const shed: number[] = [];
    let written = 0;
    for (const [id, { fields, sinceMs }] of this.#held) {
      if (written >= portion) break;
      this.#held.delete(id);
      if (this.#delayedMs - sinceMs >= SHED_AFTER_MS) {
        shed.push(id);
      } else {
        this.write(id, fields);
        written += fields.length;
      }
    }
    this.#portion = this.#held.size > 0 ? portion : undefined;
    this.#mark();
    return shed;
  }

  #mark(): void {
    this.#markedAt = performance.now();
    this.#hasUnmarked = false;
    this.write(MARK_ID, '"op":"ping"');
  }
}
