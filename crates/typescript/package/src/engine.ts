/** What the engine and the SDK give each other. The engine's side is `natives.rs`. */

type Handler = (value: never) => void;
/** A type's number in the program. */
export type TypeId = number;

export interface Hooks {
  mapPrototype: object;
  promisePrototype: object;
  resolverPrototype: object;
  /** Every module has run. Returns a check for the end of each crank, if one is needed. */
  seal(): (() => void) | undefined;
  /** A real promise for a timer or a join. */
  adopt(value: unknown): unknown;
  get(prototype: object, key: PropertyKey, receiver: unknown): unknown;
  has(prototype: object, key: PropertyKey): boolean;
  set(prototype: object, key: PropertyKey, value: unknown, receiver: unknown): boolean;
  wide(isNegative: boolean, high: bigint, low: bigint): bigint;
  /** The rest of a sentence about a value that cannot be stored or sent. */
  refusal(value: unknown): string;
  rejection(...parts: never): Error;
  /** An error's message and data, unless only a bug could have made it. */
  explain(error: unknown): [string, unknown] | undefined;
}

interface Engine {
  connect(hooks: Hooks): void;
  declare(id: number, type: unknown): void;
  /** Stops the clock at 0 while this is true. */
  loadPackages(isNow: boolean): void;
  noteConstants(all: unknown[]): void;
  freeze(value: unknown): void;
  /** Both end the crank. `trap` adds the stack. */
  abort(message: string): never;
  trap(message: string): never;
  check(type: TypeId, value: unknown): [unknown] | string;

  create(type: unknown): never;
  isObject(value: unknown): boolean;
  prototypeOf(value: unknown): object | undefined;
  revoke(object: object): void;
  fingerprint(reference: object): bigint;
  watch(target: object, watcher: object): void;
  wakeAtGroupEnd(object: object): void;
  wakeOnRestore(object: object): void;

  mapPrefetch(map: object, key: unknown): void;
  mapGet(map: object, key: unknown): unknown;
  mapHas(map: object, key: unknown): boolean;
  mapSet(map: object, key: unknown, value: unknown): void;
  mapOpen(map: object, key: unknown): unknown;
  mapClose(map: object, hasReturned: boolean, result?: unknown): void;
  mapDelete(map: object, key: unknown): void;
  mapNext(map: object, from: unknown, isInclusive: boolean): [unknown, unknown] | undefined;

  sender: (target: object, options?: object) => never;
  call(result: TypeId, target: object, method: string, args: unknown[]): never;
  notify(target: object, method: PropertyKey, args: unknown[], label: number): Error | undefined;
  tail(receiver: unknown, method: unknown, args: unknown[]): never;

  isPromise(value: unknown): boolean;
  settled(promise: object): never;
  awaitOne(promise: unknown, yes: Handler, no: Handler, isWeak: boolean): number;
  awaitAll(promises: unknown[], endsAtRejection: boolean, yes: Handler, no: Handler, isWeak: boolean): number;
  awaitTime(isWall: boolean, ms: number, wake: Handler, isWeak: boolean, madeIn?: number): number;
  /** How often the call has been suspended. */
  stretch(): number;
  nextWait(): number;
  endOverdue(firstWait: number): void;
  noteJoined(members: unknown[]): void;
  stayOpen(): number;
  cancelWait(id: number): void;

  open(result: TypeId, isWall?: boolean, ms?: number): [never, never];
  fulfil(resolver: object, value: unknown): boolean;
  reject(resolver: object, error: unknown): boolean;

  grant(name: string, object?: object): void;
  granted(type: TypeId, address: string, name: string): never;
  address(): string;
  caller(): string | undefined;
  member(nameOrId: string): string | undefined;

  moment(): number;
  random(): bigint;
  incarnation(): bigint;
  log(level: number, line: string): void;
  alarm(name: string, subject: unknown, advice: string, when: string, ms?: number): void;
}

declare const $engine: Engine | undefined;
if (typeof $engine === "undefined") {
  throw new Error(
    "a vat runs only in a kernel: import it with `import type`, and deploy it with @vatkeep/vat/test",
  );
}
export const engine: Engine = $engine;

/** The builder turns `name<T>(…)` into `name.$of(type)(…)`. Without a type argument, the type is `unknown`. */
export function typed<F extends object>(make: (type: TypeId) => F, untyped: object = make(0)): F {
  return Object.assign(untyped, { $of: make }) as F;
}
