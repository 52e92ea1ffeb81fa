/** The globals that a vat sees, and freezing what its top level made, since every crank begins with that. */

import { $methodsOf, Resolver } from "./calls.js";
import { engine } from "./engine.js";
import { explain, Rejection, trapBugs } from "./errors.js";
import { StoredMap } from "./stored.js";
import { KernelPromise } from "./waits.js";

/** 64 bits that no other vat or kernel can predict. */
export function random(): bigint {
  return engine.random();
}

/** The mark of the vat's history. If it has changed, the vat's state came from a backup or a copied store. */
export function incarnation(): bigint {
  return engine.incarnation();
}

/** Whether this kernel has ever started on a backup, a copied store or an empty disk in place of its own. */
export function kernelMayHaveLostState(): boolean {
  return engine.incarnation() >> 63n === 1n;
}

/** Set while packages load. Many then read the clock or draw a number, and their user cannot change that. */
let seed: number | undefined;

function $packages(areLoading: boolean): void {
  seed = areLoading ? 2 ** 30 : undefined;
  engine.loadPackages(areLoading);
}

Math.random = () =>
  seed ? (seed = (seed * 48271) % (2 ** 31 - 1)) / 2 ** 31 : Number(engine.random() >> 11n) / 2 ** 53;

function showPart(_: string, value: unknown): unknown {
  if (engine.isObject(value) || engine.isPromise(value)) return "[reference]";
  return typeof value === "bigint" || value instanceof Error ? String(value) : value;
}

function show(value: unknown): string {
  const part = showPart("", value);
  const holders: unknown[] = [];
  function withoutCycles(this: unknown, key: string, value: unknown): unknown {
    holders.length = holders.indexOf(this) + 1;
    if (holders.includes(value)) return "[cycle]";
    holders.push(value);
    return showPart(key, value);
  }
  return typeof part === "string"
    ? part.replace(/\p{Surrogate}/gu, "\ufffd")
    : (JSON.stringify(part, withoutCycles) ?? typeof part);
}

const logger =
  (level: number) =>
  (...parts: unknown[]): void =>
    engine.log(level, parts.map(show).join(" "));

const constants: unknown[] = [];
const byName: Record<string, unknown> = {};
const $constant = (name: string): unknown => byName[name];

function $declare(classes: [number, unknown][], values: unknown[], named?: object): void {
  Object.assign(byName, named);
  for (const [id, type] of classes) engine.declare(id, type);
  constants.push(...values);
}

/** The variables that closures of the top level keep. One that the code assigns to has a name. */
const hidden: { get: () => unknown; name?: string }[] = [];

function $watch(get: () => unknown, name?: string): void {
  hidden.push({ get, name });
}

function watchHidden(): (() => void) | undefined {
  const watched = hidden.filter(({ name }) => name).map((it) => ({ ...it, value: it.get() }));
  const check = (): void => {
    const changed = watched.find(({ get, value }) => !Object.is(get(), value));
    if (changed)
      engine.abort(`${changed.name} was made at the top level, and is reset after every crank; use a field`);
  };
  return watched.length > 0 ? check : undefined;
}

const refuseChange = (): never =>
  engine.trap("a module's constant is reset after every crank, so it cannot change; use a field");

const isIterator = (value: object): boolean =>
  /Iterator|Generator\]/.test(Object.prototype.toString.call(value));

const isObject = (value: unknown): boolean => Object(value) === value;

/** A package's objects are left alone, since they may keep caches. */
function freezeConstants(): void {
  const own = new Set<unknown>([null, Object.prototype, Array.prototype]);
  for (const value of constants) {
    if (typeof value === "function" && Reflect.get(value, "fileName") !== "node_modules")
      own.add(value).add(value.prototype);
  }
  const all = new Set([...constants, ...hidden.map(({ get }) => get())]);
  for (const value of all as Set<object>) {
    if (Object(value) !== value) continue;
    const buffer = ArrayBuffer.isView(value) ? value.buffer : value;
    if (buffer instanceof ArrayBuffer) {
      engine.freeze(value instanceof Uint8Array ? value : new Uint8Array(buffer));
      continue;
    }
    const collection = [Map, Set, WeakMap, WeakSet, Date].find((type) => value instanceof type);
    const changers = isIterator(value)
      ? ["next", "return", "throw"]
      : Object.getOwnPropertyNames(collection?.prototype ?? {}).filter((name) =>
          /^(set|add|delete|clear|getOrInsert)/.test(name),
        );
    const prototype: unknown = Object.getPrototypeOf(value);
    const isOwn = typeof value === "function" ? own.has(value) : own.has(prototype) || all.has(prototype);
    if (changers.length === 0 && !isOwn) continue;
    if (value instanceof Map || value instanceof Set)
      value.forEach((item: unknown, key: unknown) => all.add(item).add(key));
    for (const key of Reflect.ownKeys(value)) {
      if (typeof value !== "function" || key !== "prototype")
        all.add(Object.getOwnPropertyDescriptor(value, key)?.value);
    }
    for (const name of changers) Reflect.defineProperty(value, name, { value: refuseChange });
    Object.freeze(value);
  }
  engine.noteConstants([...all].filter(isObject));
}

const remove = (names: string[]): void => names.forEach((name) => Reflect.deleteProperty(globalThis, name));

remove(["$engine", "WeakRef", "FinalizationRegistry", "SharedArrayBuffer", "performance"]);
Object.assign(globalThis, {
  $constant,
  $declare,
  $methodsOf,
  $packages,
  $watch,
  console: { debug: logger(0), log: logger(1), info: logger(1), warn: logger(2), error: logger(3) },
});

engine.connect({
  mapPrototype: StoredMap.prototype,
  promisePrototype: KernelPromise.prototype,
  resolverPrototype: Resolver.prototype,
  seal() {
    freezeConstants();
    Object.freeze(
      Object.assign(globalThis, { $declare: undefined, $packages: undefined, $watch: undefined }),
    );
    trapBugs();
    return watchHidden();
  },
  adopt: (value) => Promise.resolve(value),
  get: Reflect.get,
  has: Reflect.has,
  set: Reflect.set,
  wide: (isNegative, high, low) => (isNegative ? ~((high << 64n) | low) : (high << 64n) | low),
  refusal(value) {
    if (value instanceof Promise) return "is a promise that no call made; await it first";
    const kind = typeof value === "object" ? value?.constructor?.name : typeof value;
    return `is of the type ${kind}, which cannot be stored or sent`;
  },
  rejection: (...parts: ConstructorParameters<typeof Rejection>) => new Rejection(...parts),
  explain,
});
