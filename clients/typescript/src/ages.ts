/**
 * When each key was first tried, so that a kernel restored since does not take its repeat for a first try.
 * A key from `newKey` says when it was made. Of other keys a client knows only those that it left in doubt.
 */

const MOST_KEYS = 100_000;
/** A key that is younger was made for this call. */
const NEW_MS = 100;
const DATED = /^[0-9a-f]{12}7[0-9a-f]{19}$/;

/** The latest keys that callers chose, and whose calls were left in doubt. Times are `performance.now()`'s. */
export class Doubts {
  readonly #firstTries = new Map<string, number>();

  firstTry(token: string, key: string): number | undefined {
    const ageMs = DATED.test(key) ? Date.now() - parseInt(key.slice(0, 12), 16) : 0;
    return ageMs > NEW_MS ? performance.now() - ageMs : this.#firstTries.get(token + key);
  }

  note(token: string, key: string, first: number): void {
    if (!this.#firstTries.has(token + key)) this.#firstTries.set(token + key, first);
    if (this.#firstTries.size > MOST_KEYS) this.#firstTries.delete(this.#firstTries.keys().next().value!);
  }
}
