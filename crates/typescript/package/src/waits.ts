/**
 * Timers and joins. A call lasts for as long as anything waits for the kernel, so a join stops waiting for its
 * members once it has its answer.
 */

import type { Sent } from "./calls.js";
import { engine } from "./engine.js";
import { Elapsed } from "./errors.js";

type Handler = (value: unknown) => void;
/** Begins to wait, and returns a function that stops that. A weak wait does not keep the call open. */
type Begin = (yes: Handler, no: Handler, isWeak: boolean) => () => void;

abstract class Thenable {
  abstract then(yes?: Handler, no?: Handler): Promise<unknown>;

  catch(no: Handler): Promise<unknown> {
    return this.then(undefined, no);
  }

  finally(last: () => void): Promise<unknown> {
    return this.then().finally(last);
  }
}

/** The engine adds its `then`. */
export abstract class KernelPromise extends Thenable {
  settled(): PromiseSettledResult<unknown> | undefined {
    return engine.settled(this);
  }
}

/** A promise that waits only while something waits for it. */
class Wait extends Thenable {
  #begin: Begin;

  constructor(begin: Begin) {
    super();
    this.#begin = begin;
  }

  begin(yes: Handler, no: Handler, isWeak: boolean): () => void {
    const settle = (isFulfilled: boolean) => (value: unknown) => {
      this.#begin = (yes, no) => {
        (isFulfilled ? yes : no)(value);
        return () => undefined;
      };
      this.#begin(yes, no, isWeak);
    };
    return this.#begin(settle(true), settle(false), isWeak);
  }

  then(yes?: Handler, no?: Handler): Promise<unknown> {
    return new Promise((yes, no) => void this.begin(yes, no, false)).then(yes, no);
  }
}

const asPromise = <T>(begin: Begin): Promise<T> => new Wait(begin) as unknown as Promise<T>;
const stopper = (id: number) => (): void => engine.cancelWait(id);
const isKernels = (value: unknown): boolean => engine.isPromise(value);
/** Standard promises that join only plain values, or nothing. */
const plainJoins = new WeakSet<object>();
const isWait = (value: unknown): boolean => isKernels(value) || value instanceof Wait;
/** Whether it stands for work that cannot be stopped. */
const isHelper = (value: unknown): boolean =>
  !isWait(value) && !plainJoins.has(value as object) && typeof (value as Thenable)?.then === "function";

function begin(wait: unknown, yes: Handler, no: Handler, isWeak: boolean): () => void {
  return wait instanceof Wait ? wait.begin(yes, no, isWeak) : stopper(engine.awaitOne(wait, yes, no, isWeak));
}

/** For a wait whose outcome depends on what ends first. It begins at once, weakly. */
function begun<T>(begin: Begin): Promise<T> {
  const listeners = new Set<() => void>();
  let deliver: ((yes: Handler, no: Handler) => void) | undefined;
  const settle = (isFulfilled: boolean) => (value: unknown) => {
    deliver = (yes, no) => (isFulfilled ? yes : no)(value);
    for (const listener of listeners) listener();
  };
  begin(settle(true), settle(false), true);
  return asPromise((yes, no, isWeak) => {
    const id = isWeak ? undefined : engine.stayOpen();
    const stop = (): void => {
      listeners.delete(listener);
      if (id !== undefined) engine.cancelWait(id);
    };
    const listener = (): void => {
      stop();
      deliver?.(yes, no);
    };
    listeners.add(listener);
    if (deliver) listener();
    return stop;
  });
}

for (const name of ["all", "allSettled", "any", "race"] as const) {
  const standard = Promise[name].bind(Promise) as (members: unknown[]) => Promise<unknown>;
  const join = (given: Iterable<unknown>): Promise<unknown> => {
    const members = [...given];
    const hasHelper = members.some(isHelper);
    if (hasHelper) engine.noteJoined(members);
    if (!members.some(isWait)) {
      const joined = standard(members);
      if (!hasHelper) plainJoins.add(joined);
      return joined;
    }
    // The kernel then wakes the call once, however many there are.
    if ((name === "all" || name === "allSettled") && members.every(isKernels)) {
      return asPromise((yes, no, isWeak) =>
        stopper(engine.awaitAll(members, name === "all", yes, no, isWeak)),
      );
    }
    const isRace = name === "any" || name === "race";
    const joined = (isRace ? begun : asPromise)((yes, no, isWeak) => {
      const stoppers: (() => void)[] = [];
      let isOver = false;
      // Each member's promise is settled too, since one that stayed pending would count as a helper.
      const stop = (): void => {
        isOver = true;
        stoppers.forEach((stop) => stop());
      };
      const follow = (member: unknown): unknown =>
        isWait(member)
          ? new Promise<void>((yes, no) => stoppers.push(begin(member, yes as Handler, no, isWeak), yes))
          : member;
      const end = (handler: Handler) => (value: unknown) => {
        if (isOver) return;
        stop();
        handler(value);
      };
      const firstWait = engine.nextWait();
      const followed = members.map(follow);
      // Of members that have ended already, the first in the list wins.
      if (isRace) engine.endOverdue(firstWait);
      standard(followed).then(end(yes), end(no));
      return stop;
    });
    return hasHelper ? joined.then() : joined;
  };
  Object.assign(Promise, { [name]: join });
}

/** Milliseconds by the kernel's steady clock, for measuring spans. It means nothing to another kernel. */
export function moment(): number {
  return engine.moment();
}

function timer(isWall: boolean, ms: number): Promise<void> {
  const madeIn = engine.stretch();
  return asPromise((wake, _, isWeak) => stopper(engine.awaitTime(isWall, ms, wake, isWeak, madeIn)));
}

/** Awaiting it always ends the crank. The span lasts its length whatever the wall clock does. */
export function sleep(ms: number): Promise<void> {
  return timer(false, engine.moment() + ms);
}

/** Until a time by the wall clock, as from `Date.now()`. */
export function sleepUntil(time: number): Promise<void> {
  return timer(true, time);
}

function limited<T>(isWall: boolean, ms: number, wait: unknown): Promise<T> {
  if (plainJoins.has(wait as object)) {
    const joined = wait as Promise<unknown>;
    wait = new Wait((yes, no) => {
      joined.then(yes, no);
      return () => undefined;
    });
  } else if (!isWait(wait)) {
    engine.trap(
      "a timeout is for calls, sleeps and joins of them; to limit a method of your own, call it through E(this)",
    );
  }
  return begun((yes, no, isWeak) => {
    let timer: number | undefined = undefined;
    let isOver = false;
    const end = (handler: Handler) => (value: unknown) => {
      if (isOver) return;
      isOver = true;
      if (timer !== undefined) stop();
      handler(value);
    };
    const stopWait = begin(wait, end(yes), end(no), isWeak);
    if (isOver) return stopWait;
    const id = (timer = engine.awaitTime(
      isWall,
      ms,
      end(() => no(new Elapsed())),
      isWeak,
    ));
    const stop = (): void => {
      engine.cancelWait(id);
      stopWait();
    };
    return stop;
  });
}

/** Gives what `wait` does, or throws `Elapsed` after the span. */
export function timeout<T>(ms: number, wait: Sent<T> | Promise<T>): Promise<T> {
  return limited(false, engine.moment() + ms, wait);
}

/** The same, at a time by the wall clock. */
export function timeoutAt<T>(time: number, wait: Sent<T> | Promise<T>): Promise<T> {
  return limited(true, time, wait);
}
