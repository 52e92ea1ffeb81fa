import { engine } from "./engine.js";

type Subject = string | number | bigint;

/** A kind of trouble that operators must hear of. It is raised and cleared for each subject, as part of a crank. */
export class Alarm {
  readonly #name: string;
  readonly #advice: string;

  /** Later code must keep `name` to clear what this code raised. `advice` tells an operator what to do. */
  constructor(name: string, advice: string) {
    this.#name = name;
    this.#advice = advice;
  }

  raise(subject: Subject): void {
    engine.alarm(this.#name, subject, this.#advice, "now");
  }

  /** Raises it after a span, unless it is cleared first. No crank runs for that. */
  raiseAfter(ms: number, subject: Subject): void {
    engine.alarm(this.#name, subject, this.#advice, "after", ms);
  }

  raiseAt(time: number, subject: Subject): void {
    engine.alarm(this.#name, subject, this.#advice, "at", time);
  }

  /** Raises it when the kernel next starts on a backup or a copied store. */
  raiseOnRestore(subject: Subject): void {
    engine.alarm(this.#name, subject, this.#advice, "restore");
  }

  clear(subject: Subject): void {
    engine.alarm(this.#name, subject, "", "never");
  }
}
