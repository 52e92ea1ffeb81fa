import { engine, typed } from "./engine.js";
import type { Stored } from "./stored.js";

/** An object in any vat, on any kernel, whose methods `T` declares. Call it through `E`. Two are `===` exactly if they are one object. */
export interface Ref<T = unknown> {
  /** Only a type. */
  readonly "~ref": T;
}

/** A promise of the kernel's. It can be stored, sent and returned, and if it is for a reference, called. */
export interface Sent<T> extends Promise<T> {
  /** Its outcome, without waiting, if it had settled before this crank or was refused in it. */
  settled(): PromiseSettledResult<T> | undefined;
}

export type Target<T> = Ref<T> | Sent<Ref<T>>;

type Hook = "onUpgrade" | "onSendFailed" | "onCancel" | "onTakeOver" | "onBroken" | "onGroupEnd";
type Callable<T> = Exclude<
  { [Name in keyof T]-?: T[Name] extends (...args: never) => unknown ? Name : never }[keyof T],
  Hook | `_${string}`
>;

/** The methods of `T`, as they are sent. */
export type Calls<T> = {
  [Name in Callable<T>]: T[Name] extends (...args: infer Args) => infer Result
    ? (...args: Args) => Sent<Awaited<Result>>
    : never;
};

/** The same, one-way. */
export type Notices<T> = {
  [Name in Callable<T>]: T[Name] extends (...args: infer Args) => unknown ? (...args: Args) => void : never;
};

/**
 * `E(target).method(…)` sends a call, which leaves when this crank commits.
 * With `expiryMs` it is not wanted after that span, and may be withdrawn if it has not left by then.
 */
export const E: <T>(target: Target<T>, options?: { expiryMs: number }) => Calls<T> = engine.sender;

/** Sends one-way calls. Backpressure is thrown at once; a later failure goes to the root's `onSendFailed`, with `label`. */
export function notify<T>(target: Target<T>, label = 0): Notices<T> {
  const get =
    (_: object, method: PropertyKey) =>
    (...args: unknown[]): void => {
      const refusal = engine.notify(target, method, args, label);
      if (refusal) throw refusal;
    };
  return new Proxy({}, { get }) as Notices<T>;
}

/** Sends a call by its name, when you do not have the object's type. */
export const call = typed(
  (type) =>
    <Result = unknown>(target: Target<unknown>, method: string, ...args: unknown[]): Sent<Result> =>
      engine.call(type, target, method, args),
);

/** Gives a copy of `value` as a `T`, by the rules for arguments, or throws. `check<Ref<T>>(ref)` gives a reference a type. */
export const check = typed(
  (type) =>
    <T>(value: unknown): T => {
      const checked = engine.check(type, value);
      if (typeof checked === "string") throw new Error(checked);
      return checked[0] as T;
    },
  () => engine.trap("check() needs its type written out, as in check<number>(value)"),
);

/** `return tail(this.method, …)` commits, and replaces the call with that one. It forgets all but the new arguments. */
export function tail<Args extends unknown[], Result>(
  method: (...args: Args) => Result,
  ...args: Args
): Result {
  const [receiver, named] = Array.isArray(method) ? (method as unknown[]) : [undefined, method];
  return engine.tail(receiver, named, args);
}

/** The builder turns `tail(object.method, …)` into `tail($methodsOf(object).method, …)`. */
export function $methodsOf(object?: Record<PropertyKey, unknown>): unknown {
  return object && new Proxy({}, { get: (_, name) => [object, object[name]] });
}

/** The right to settle an open promise. Store it in a field or a map. Each method returns false if it is too late. */
export class Resolver<T> {
  /** Only a type. */
  declare readonly "~resolver": T;

  /** Given a promise, it has its own follow that one. */
  fulfil(value: T | Sent<T>): boolean {
    return engine.fulfil(this, value);
  }

  reject(error: Error): boolean {
    return engine.reject(this, error);
  }
}

/** A span, or a time by the wall clock, which may be `Infinity`. */
export type Deadline = { forMs: number } | { until: number };

/** Opens a promise. With no deadline it lasts 30 s, and does not survive a restart. */
export const openPromise = typed(
  (type) =>
    <T = unknown>(deadline?: Deadline): { promise: Sent<T>; resolver: Resolver<T> } => {
      const [promise, resolver] =
        deadline && "until" in deadline
          ? engine.open(type, true, Number(deadline.until))
          : engine.open(type, false, deadline && engine.moment() + deadline.forMs);
      return { promise, resolver };
    },
);

/** A method that is not `async` can return this to fail, and yet keep what its crank did. */
export function rejected(error: Error): Sent<never> {
  const [promise, resolver] = engine.open(0);
  engine.reject(resolver, error);
  return promise;
}

/** A number by which to recognise a reference later, without keeping it alive. */
export function fingerprint(reference: Ref): bigint {
  return engine.fingerprint(reference);
}

/** Lets **every vat of every member** call `object` by `name`. Its methods should check `caller()`. */
export function grant(name: string, object: Stored): void {
  engine.grant(name, object ?? engine.trap("grant() needs an object"));
}

export function withdrawGrant(name: string): void {
  engine.grant(name);
}

/** A reference to whatever the vat at `address` grants as `name` when each call arrives. */
export const granted = typed(
  (type) =>
    <T = unknown>(address: string, name: string): Ref<T> =>
      engine.granted(type, address, name),
);

/** This vat's address, such as `3f9c2a7d41b0e865/ledger`. */
export function address(): string {
  return engine.address();
}

/** The address of the vat that sent this call, if it came by a grant. Ask before the first `await`. */
export function caller(): string | undefined {
  return engine.caller();
}

/** The member that this kernel's roster now lists by this name or ID. Its `id` is the first part of its vats' addresses. */
export function member(nameOrId: string): { id: string; name: string } | undefined {
  const [id, ...name] = engine.member(nameOrId)?.split("/") ?? [];
  return id === undefined ? undefined : { id, name: name.join("/") };
}
