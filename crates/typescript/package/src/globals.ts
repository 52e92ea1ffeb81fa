/** The globals that a vat sees, and freezing what its top level made, since every crank begins with that. */

import { Resolver } from "./calls.js";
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

Math.random = () => Number(engine.random() >> 11n) / 2 ** 53;

function showPart(_: string, value: unknown): unknown {
  if (engine.isObject(value) || engine.isPromise(value)) return "[reference]";
  return typeof value === "bigint" || value instanceof Error ? String(value) : value;
}

function show(value: unknown): string {
  const part = showPart("", value);
  return typeof part === "string" ? part : (JSON.stringify(part, showPart) ?? typeof part);
}

const logger =
  (level: number) =>
  (...parts: unknown[]): void =>
    engine.log(level, parts.map(show).join(" "));

const constants: unknown[] = [];

function $declare(classes: [number, unknown][], values: unknown[]): void {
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

/** A package's objects are left alone, since they may keep caches. */
function freezeConstants(): void {
  const prototypes = new Set<unknown>([null, Object.prototype, Array.prototype, Function.prototype]);
  for (const value of constants) if (typeof value === "function") prototypes.add(value.prototype);
  const all = new Set([...constants, ...hidden.map(({ get }) => get())]);
  for (const value of all) {
    if (value instanceof Uint8Array) engine.freeze(value);
    const isCollection = [Map, Set, WeakMap, WeakSet, Date].some((type) => value instanceof type);
    const isOwn =
      typeof value === "function"
        ? constants.includes(value)
        : Object(value) === value && prototypes.has(Object.getPrototypeOf(value));
    if (!isCollection && !isOwn) continue;
    if (value instanceof Map || value instanceof Set) {
      value.forEach((item: unknown, key: unknown) => all.add(item).add(key));
    }
    for (const property of Object.values(Object.getOwnPropertyDescriptors(value))) {
      if (property.enumerable) all.add(property.value);
    }
    for (const name of isCollection ? Object.getOwnPropertyNames(Object.getPrototypeOf(value)) : []) {
      if (/^(set|add|delete|clear|getOrInsert)/.test(name))
        Reflect.defineProperty(value as object, name, { value: refuseChange });
    }
    Object.freeze(value);
  }
}

const remove = (names: string[]): void => names.forEach((name) => Reflect.deleteProperty(globalThis, name));

remove(["$engine", "WeakRef", "FinalizationRegistry", "SharedArrayBuffer", "performance"]);
Object.assign(globalThis, {
  $declare,
  $watch,
  console: { debug: logger(0), log: logger(1), info: logger(1), warn: logger(2), error: logger(3) },
});

engine.connect({
  mapPrototype: StoredMap.prototype,
  promisePrototype: KernelPromise.prototype,
  resolverPrototype: Resolver.prototype,
  seal() {
    freezeConstants();
    remove(["$declare"]);
    Object.freeze(Object.assign(globalThis, { $watch: undefined }));
    trapBugs();
    return watchHidden();
  },
  adopt: (value) => Promise.resolve(value),
  get: Reflect.get,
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
