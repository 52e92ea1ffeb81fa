/** Errors. The class says what a caller may do next, and `code` says why. */

/** What became of the call. */
export type Effect = "did_not_run" | "ran" | "in_doubt";

/** How one try failed, in the gateway's form. */
export interface Failure {
  code: string;
  effect: Effect;
  message: string;
  retry: boolean;
  data?: unknown;
  state_lost?: boolean;
  leader?: string;
  /** The library's own word, since the try was never written. */
  isUnsent?: true;
}

export class VatkeepError extends Error {
  readonly code: string;
  /** What the vat threw, besides its message. */
  readonly data: unknown;
  /** With `PeerRestarted`: whether that kernel's store was lost. */
  readonly stateLost: boolean | undefined;

  constructor(
    failure: Failure,
    readonly effect: Effect,
    /** The call's idempotency key. */
    readonly key: string | undefined,
  ) {
    super(`${failure.code} (${effect.replaceAll("_", " ")}): ${failure.message}`);
    this.name = new.target.name;
    this.code = failure.code;
    this.data = failure.data;
    this.stateLost = failure.state_lost;
  }
}

/** The call's final outcome. Asking again gives the same one. Check `effect` before undoing anything. */
export class Rejected extends VatkeepError {}

/** Nothing ran, by this request or by an earlier one for the same call under its key. */
export class Refused extends VatkeepError {}

/** The call may have run, or may still. Repeat it under `key`, or look that key up. */
export class OutcomeUnknown extends VatkeepError {}

/** A try that changed nothing. */
export function unsent(code: string, message: string, retry: boolean): Failure {
  return { code, effect: "did_not_run", message, retry, isUnsent: true };
}

/** Whether a kernel could have said this. A proxy's page says nothing of a call. */
export function isFailure(value: unknown): value is Failure {
  const { code, effect, message, retry } = (value ?? {}) as Partial<Failure>;
  const isEffect = effect === "did_not_run" || effect === "ran" || effect === "in_doubt";
  return isEffect && typeof code === "string" && typeof message === "string" && typeof retry === "boolean";
}

const OUTCOMES = new Set(
  `Threw Trapped OutOfFuel OutOfMemory NoSuchMethod BadArguments NoSuchObject BadTarget Revoked VatTerminated
  Overdue Abandoned Cycle PeerRestarted PeerRetired OutboxFull QueueFull BadResult`.split(/\s+/),
);
const TURNED_AWAY = new Set(
  "NotLeader Unavailable UnknownUrl UrlRevoked BadRequest TooLarge TooDeep NoSuchRoute".split(" "),
);

export function isOutcome(failure: Failure): boolean {
  return !failure.retry && OUTCOMES.has(failure.code);
}

/** Such a try changed nothing, but an earlier one may have. */
export function isTurnedAway(failure: Failure): boolean {
  return failure.isUnsent ?? TURNED_AWAY.has(failure.code);
}

export function isBackpressure(failure: Failure): boolean {
  return failure.retry && ["Busy", "OutboxFull", "QueueFull"].includes(failure.code);
}
