import { E, openPromise, Resolver, Stored, type Ref, type Sent } from "@vatkeep/vat";

class Desk extends Stored {}

export default class Board extends Stored {
  static routine = { payments: ["next", "subscribe"], reads: ["count"] };
  promise: Sent<Desk[] | string>;
  resolver: Resolver<Desk[] | string>;
  waiting = 0;

  constructor() {
    super();
    ({ promise: this.promise, resolver: this.resolver } = openPromise<Desk[] | string>({ forMs: 3_600_000 }));
  }

  next(): Sent<Desk[] | string> {
    this.waiting++;
    return this.promise;
  }

  subscribe(to: Ref<Board>, count: number): void {
    for (let i = 0; i < count; i++) void E(to).next();
  }

  publish(isText: boolean): void {
    this.resolver.fulfil(isText ? "x".repeat(50_000) : Array.from({ length: 1500 }, () => new Desk()));
  }

  count(): number {
    return this.waiting;
  }
}
