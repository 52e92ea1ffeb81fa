/**
 * One request, repeated until it has a final answer or is stopped.
 *
 * It is `Refused` only if no try under its key ran, an earlier process's included. So a key that the caller
 * chose needs the kernel's word for it. Once a try may have run, even an outcome that says "did not run" is
 * in doubt, since a kernel that was restored meanwhile takes a retry for a first try. A kernel that was
 * restored lately cannot speak for a key that the caller chose.
 */

import type { Doubts } from "./ages.js";
import { Connection, type Answer, type Restored } from "./connection.js";
import { isBackpressure, isOutcome, isTurnedAway, OutcomeUnknown, Refused, Rejected } from "./errors.js";
import type { Failure, VatkeepError } from "./errors.js";
import type { Leader } from "./leader.js";
import type { Room } from "./room.js";

const FIRST_BACKOFF_MS = 5;
const LAST_BACKOFF_MS = 200;
const LAST_BUSY_BACKOFF_MS = 5_000;

export interface Request {
  /** Those of its line, but for `id`. */
  fields: string;
  key: string | undefined;
  isKeyGiven: boolean;
  isLookUp: boolean;
  /** Its target's token, if its repeats say how old they are. */
  agedAt: string | undefined;
}

/** What a client's requests share. */
export interface Route {
  leader: Leader;
  refused: Room;
  doubts: Doubts;
  restored?: Restored;
}

export class Tries {
  /** One of these tries may have been admitted. */
  #isDoubted = false;
  /** A restore may have lost an earlier process's try. */
  #mayBeLost = false;
  #stopped: Failure | undefined;
  #interrupt: (() => void) | undefined;

  constructor(
    readonly request: Request,
    readonly route: Route,
  ) {}

  stop(why: Failure): void {
    this.#stopped ??= why;
    this.#interrupt?.();
  }

  async run(): Promise<Answer> {
    const { leader, doubts } = this.route;
    const { fields, key, isKeyGiven, agedAt } = this.request;
    let firstMs = agedAt && isKeyGiven ? doubts.firstTry(agedAt, key!) : undefined;
    for (let backoffMs = FIRST_BACKOFF_MS; ; backoffMs *= 2) {
      const connection = leader.connection ?? (await this.#find());
      let wasHeld = false;
      const [sentMs, ageMs] = [performance.now(), (connection.stream.openedMs ?? NaN) - (firstMs ?? NaN)];
      const answer = await this.#until<Answer>((wake) => {
        const id = connection.send(ageMs >= 0 ? `"age_ms":${Math.ceil(ageMs)},${fields}` : fields, wake);
        return () => (wasHeld = connection.cancel(id));
      });
      if (wasHeld) throw this.judge(this.#stopped!);
      if (answer?.restored) this.route.restored = answer.restored;
      const failure = answer?.error;
      if (answer && !failure) return answer;
      this.#isDoubted ||= !failure || (failure.effect !== "did_not_run" && !isTurnedAway(failure));
      if (agedAt && this.#isDoubted) {
        firstMs ??= sentMs;
        if (isKeyGiven) doubts.note(agedAt, key!, firstMs);
      }
      if (!failure) throw new OutcomeUnknown(this.#stopped!, "in_doubt", key);
      this.#mayBeLost ||= this.request.isKeyGiven && answer.restored !== undefined;
      if (!failure.retry || this.#foundRefusal(failure)) throw this.judge(failure);
      backoffMs = Math.min(backoffMs, isBackpressure(failure) ? LAST_BUSY_BACKOFF_MS : LAST_BACKOFF_MS);
      await this.#backOff(failure, backoffMs * (0.5 + Math.random()));
      if (this.#stopped) throw this.judge(failure);
    }
  }

  /** What the caller is told, if this is the last try's failure. */
  judge(failure: Failure): VatkeepError {
    const { key, isKeyGiven, isLookUp } = this.request;
    if (isOutcome(failure)) {
      const mayBeForgotten = this.#mayBeLost || (this.#isDoubted && !isLookUp);
      const effect = mayBeForgotten && failure.effect === "did_not_run" ? "in_doubt" : failure.effect;
      return new Rejected(failure, effect, key);
    }
    const isUnsure = this.#isDoubted || isLookUp || (isKeyGiven && isTurnedAway(failure));
    return this.#mayBeLost || (isUnsure && !this.#foundRefusal(failure))
      ? new OutcomeUnknown(failure, "in_doubt", key)
      : new Refused(failure, "did_not_run", key);
  }

  /** Whether a look-up has found that backpressure turned its call back. */
  #foundRefusal(failure: Failure): boolean {
    const isRefusal = isBackpressure(failure) && failure.effect === "did_not_run";
    return this.request.isLookUp && isRefusal && !failure.isUnsent;
  }

  async #find(): Promise<Connection> {
    const { leader } = this.route;
    const found = await this.#until<Connection | Failure>((wake) => {
      leader.find(wake);
      return () => leader.withdraw(wake);
    });
    if (found instanceof Connection) return found;
    throw this.judge({ ...(found ?? leader.failure), code: "Unavailable" });
  }

  async #backOff(failure: Failure, pauseMs: number): Promise<void> {
    await this.#until<void>((wake) => {
      const timer = setTimeout(wake, pauseMs);
      return () => clearTimeout(timer);
    });
    if (isBackpressure(failure)) await this.#until<void>((wake) => this.route.refused.wait(wake));
  }

  /** Gives `undefined` once stopped. `begin` returns how to give its wait up. */
  #until<T>(begin: (wake: (value: T) => void) => () => void): Promise<T | undefined> {
    return new Promise((resolve) => {
      if (this.#stopped) return resolve(undefined);
      const giveUp = begin(resolve);
      this.#interrupt = (): void => {
        giveUp();
        resolve(undefined);
      };
    });
  }
}
