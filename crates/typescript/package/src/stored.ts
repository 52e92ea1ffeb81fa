import type { Ref } from "./calls.js";
import { engine } from "./engine.js";
import type { Rejection } from "./errors.js";

/** What the root's `onSendFailed` is given. */
export interface SendFailure {
  /** What was given to `notify`, or 0. */
  label: number;
  method: string;
  error: Rejection;
}

/** A suspended call as of its latest `tail`, which `onCancel` and `onTakeOver` are given. */
export interface OpenCall {
  target: Ref;
  method: string;
  args: unknown[];
}

/** An object whose fields are durable, and whose public methods anyone with its reference can call. */
export class Stored {
  /** Only a type, which makes a stored object a `Ref` to itself. */
  declare readonly "~ref": this;

  constructor() {
    return engine.create(new.target);
  }

  /** True only of an object of this vat that has not been revoked. */
  static [Symbol.hasInstance](value: unknown): boolean {
    const prototype = engine.prototypeOf(value);
    return prototype === this.prototype || Object.prototype.isPrototypeOf.call(this.prototype, prototype!);
  }
}

/** Deletes an object of this vat. Calls to it are rejected as `Revoked`. */
export function revoke(object: Stored): void {
  engine.revoke(object);
}

/** Has `watcher.onBroken(target, error)` run if `target` breaks. It keeps the watcher alive, but not the target. */
export function watch(target: Ref, watcher: Stored): void {
  engine.watch(target, watcher);
}

/** Has `object.onGroupEnd()` run as this crank's commit group ends, once for all who asked. */
export function wakeAtGroupEnd(object: Stored): void {
  engine.wakeAtGroupEnd(object);
}

/** Has `object.onGroupEnd()` run whenever the kernel starts on a backup or a copied store. A vat has one such object. */
export function wakeOnRestore(object: Stored): void {
  engine.wakeOnRestore(object);
}

type KeyPart = number | bigint | string | boolean | Uint8Array | Ref;
export type Key = KeyPart | readonly KeyPart[];

/** Where a walk begins. `from` may be the first parts of a tuple. */
export type Start<K> = { from: K extends readonly unknown[] ? Readonly<Partial<K>> : K } | { after: K };

/** A value that cannot be changed at any depth. */
export type Frozen<T> = T extends Ref | Uint8Array | PromiseLike<unknown> | { "~resolver": unknown }
  ? T
  : { readonly [Name in keyof T]: Frozen<T[Name]> };

/** What `splice` last took out of an array, which `update` must not mistake for a new value. */
let spliced: unknown;
const splice = Array.prototype.splice;
Array.prototype.splice = function (...args: [number, number]) {
  return (spliced = splice.apply(this, args) as unknown[]);
};

/** A field that is stored entry by entry, in the order of its keys, and so can be any size. There is no `size`: keep a count. */
export class StoredMap<K extends Key, V> {
  get(key: K): Frozen<V> | undefined {
    const value = engine.mapGet(this, key);
    if (typeof value === "object") engine.freeze(value);
    return value as Frozen<V> | undefined;
  }

  has(key: K): boolean {
    return engine.mapHas(this, key);
  }

  /** Says that the crank will read these entries, so that those which are not in memory are fetched together. */
  prefetch(keys: Iterable<K>): void {
    for (const key of keys) engine.mapPrefetch(this, key);
  }

  /** Stores a copy, and freezes `value`, since a later change to it would not be stored. */
  set(key: K, value: V | Frozen<V>): void {
    engine.mapSet(this, key, value);
  }

  /** Changes an object or an array in place. Returns false if there is no such entry. */
  update(key: K, change: (value: V & object) => void): boolean {
    const value = engine.mapOpen(this, key) as (V & object) | undefined;
    if (value === undefined) return false;
    if (typeof value !== "object")
      engine.trap(`update() cannot change a ${typeof value} in place; use set()`);
    let result: unknown;
    try {
      result = change(value);
    } catch (error) {
      engine.mapClose(this, false);
      throw error;
    }
    if (result instanceof Promise) engine.trap("update() cannot wait");
    engine.mapClose(this, true, result === spliced ? undefined : result);
    return true;
  }

  delete(key: K): void {
    engine.mapDelete(this, key);
  }

  /** It reads one entry at a time, and sees changes that are made meanwhile. */
  *entries(start?: Start<K>): Generator<[K, Frozen<V>], void> {
    let entry =
      start && "after" in start
        ? engine.mapNext(this, start.after, false)
        : engine.mapNext(this, start?.from, true);
    while (entry) {
      const key = entry[0];
      yield entry as [K, Frozen<V>];
      entry = engine.mapNext(this, key, false);
    }
  }

  *keys(start?: Start<K>): Generator<K, void> {
    for (const entry of this.entries(start)) yield entry[0];
  }

  *values(start?: Start<K>): Generator<Frozen<V>, void> {
    for (const entry of this.entries(start)) yield entry[1];
  }

  [Symbol.iterator](): Generator<[K, Frozen<V>], void> {
    return this.entries();
  }
}

Object.defineProperty(StoredMap.prototype, "size", {
  get: () => engine.trap("a StoredMap has no size; keep a count"),
});
