import { engine } from "./engine.js";

/** The kernel's reason for a rejection. `BadResult` is for a value that was not of its declared type. */
export type Code =
  | "Threw"
  | "Trapped"
  | "OutOfFuel"
  | "OutOfMemory"
  | "NoSuchMethod"
  | "BadArguments"
  | "NoSuchObject"
  | "BadTarget"
  | "Revoked"
  | "VatTerminated"
  | "Overdue"
  | "Abandoned"
  | "Cycle"
  | "PeerRestarted"
  | "PeerRetired"
  | "OutboxFull"
  | "QueueFull"
  | "BadResult";

/** What became of a call. Never undo something because a call is in doubt: it may have run. */
export type Effect = "did_not_run" | "ran" | "in_doubt";

/** What an awaited promise was rejected with. No other vat can forge its code or effect. */
export class Rejection extends Error {
  readonly code: Code;
  readonly effect: Effect;
  /** The `data` of the error that was thrown, if it had any. */
  readonly data: unknown;
  /** With `PeerRestarted`: that kernel's incarnation has ended. */
  readonly stateLost: boolean;

  constructor(message: string, code: Code, effect: Effect, data?: unknown, stateLost = false) {
    super(message);
    this.name = "Rejection";
    this.code = code;
    this.effect = effect;
    this.data = data;
    this.stateLost = stateLost;
  }

  /** Whether the call was refused for want of room and did not run, so it may be sent again later. */
  get isBackpressure(): boolean {
    return this.effect === "did_not_run" && (this.code === "OutboxFull" || this.code === "QueueFull");
  }
}

/** What `timeout` throws. The calls that it waited for are not cancelled. */
export class Elapsed extends Error {
  constructor() {
    super("the wait timed out");
    this.name = "Elapsed";
  }
}

/** The errors that code has made with `new`. The engine makes the others of these classes, and only for a bug. */
const deliberate = new WeakSet<object>();
let isConstructing = false;
let isRunning = false;

for (const name of ["TypeError", "ReferenceError", "RangeError"] as const) {
  const Original = globalThis[name];
  const construct = (_: unknown, args: unknown[], type: unknown): object => {
    isConstructing = true;
    try {
      const error = Reflect.construct(Original, args, type as ErrorConstructor) as Error;
      deliberate.add(error);
      return error;
    } finally {
      isConstructing = false;
    }
  };
  const watched = new Proxy(Original, { construct, apply: (_, __, args) => construct(_, args, Original) });
  Object.assign(Original.prototype, { constructor: watched });
  Object.assign(globalThis, { [name]: watched });
}

interface Frame {
  getFileName(): string | null;
  getFunctionName(): string | null;
  getLineNumber(): number;
  getColumnNumber(): number;
}

function lineOf(frame: Frame): string {
  const place = `${frame.getFileName()}:${frame.getLineNumber()}:${frame.getColumnNumber()}`;
  return `    at ${frame.getFunctionName() ?? "<anonymous>"} (${place})`;
}

/** The engine calls this as it makes any error, and so before a `catch` could swallow a bug. A package may catch its own. */
function prepareStackTrace(error: object, frames: Frame[]): string {
  const shown = frames.filter((frame) => frame.getFileName()?.startsWith("@vatkeep/") === false);
  const stack = shown.map(lineOf).join("\n");
  const isBug =
    (error instanceof TypeError || error instanceof ReferenceError) &&
    !isConstructing &&
    !deliberate.has(error);
  if (isBug && isRunning && shown[0]?.getFileName() !== "node_modules") engine.abort(`${error}\n${stack}`);
  return stack;
}

Object.assign(Error, { prepareStackTrace });
Object.defineProperty(Error, "prepareStackTrace", { get: () => undefined, set: () => undefined });

export function trapBugs(): void {
  isRunning = true;
}

export function explain(error: unknown): [string, unknown] | undefined {
  if (!(error instanceof Error)) {
    const { message, data } = (engine.isObject(error) ? {} : Object(error)) as Record<string, unknown>;
    return typeof message === "string" ? [message, data] : [String(error), undefined];
  }
  if (error instanceof AggregateError && !error.message) {
    const messages = [...new Set(error.errors.map((it) => explain(it)?.[0]))];
    return messages.includes(undefined)
      ? undefined
      : [messages.join("; ") || "no promise was fulfilled", undefined];
  }
  const mayBeBug =
    error instanceof TypeError || error instanceof ReferenceError || error instanceof RangeError;
  if ((mayBeBug && !deliberate.has(error)) || error.name === "InternalError") return undefined;
  const isKernels = error instanceof Rejection && error.code !== "Threw";
  const message = isKernels
    ? `${error.code} (${error.effect.replaceAll("_", " ")}): ${error.message}`
    : error.message;
  return [message, "data" in error ? error.data : undefined];
}
