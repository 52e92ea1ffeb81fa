import {
  address,
  Alarm,
  call,
  caller,
  E,
  Elapsed,
  fingerprint,
  grant,
  granted,
  incarnation,
  kernelMayHaveLostState,
  moment,
  notify,
  openPromise,
  rejected,
  Rejection,
  sleep,
  sleepUntil,
  Stored,
  StoredMap,
  tail,
  timeout,
  wakeAtGroupEnd,
  watch,
  withdrawGrant,
  type Ref,
  type Resolver,
  type SendFailure,
  type Sent,
} from "@vatkeep/vat";

interface Adder {
  add(amount: number): number;
}

const OVERDUE = new Alarm("overdue", "Chase it.");

export default class Office extends Stored {
  private total = 0;
  private notes: string[] = [];
  private bag: number[] = [];
  private questions = new StoredMap<string, { resolver: Resolver<bigint>; asked: number }>();

  add(amount: number): number {
    return (this.total += amount);
  }

  noted(): string[] {
    return this.notes.splice(0);
  }

  async relay(other: Ref<Adder>, times: number): Promise<number> {
    const total = await E(other).add(1);
    return times > 1 ? tail(this.relay, other, times - 1) : total;
  }

  async lanes(other: Ref<Adder>): Promise<number[]> {
    const lane = async (amount: number): Promise<number> => {
      await sleep(100 - amount);
      return E(other).add(amount);
    };
    return Promise.all([1, 10].map(lane));
  }

  async dice(): Promise<[boolean, number]> {
    const drawn = `${Math.random()} ${new Date().toISOString()} ${incarnation()} ${fingerprint(this)}`;
    const began = moment();
    console.log("drawing", { amount: 1n });
    this.notes = [drawn];
    await sleep(500);
    await sleepUntil(Date.now() + 250);
    return [this.noted().join() === drawn, moment() - began];
  }

  async attempt(other: Ref, method: string, ...args: unknown[]): Promise<unknown> {
    try {
      return await timeout(1000, call(other, method, ...args));
    } catch (error) {
      return error instanceof Rejection ? [error.code, error.effect, error.data] : error instanceof Elapsed;
    }
  }

  expiring(other: Ref<Adder>): Sent<number> {
    return E(other, { expiryMs: 1000 }).add(1);
  }

  keepAndFail(): Sent<never> {
    this.notes.push("kept");
    return rejected(new Error("declined"));
  }

  question(name: string, forMs: number): Sent<bigint> {
    const { promise, resolver } = openPromise<bigint>({ forMs });
    this.questions.set(name, { resolver, asked: 0 });
    return promise;
  }

  answer(name: string): boolean | undefined {
    this.questions.update(name, (question) => question.asked++);
    const question = this.questions.get(name);
    return question?.resolver.fulfil(BigInt(question.asked));
  }

  tell(other: Ref<Adder & { missing(): void }>): void {
    notify(other).add(1);
    notify(other, 7).missing();
  }

  onSendFailed({ label, method, error }: SendFailure): void {
    this.notes.push(`${label} ${method} ${error.code}`);
  }

  private watched?: Ref;

  follow(other: Ref): boolean[] {
    watch((this.watched = other), this);
    return [other instanceof Office, this instanceof Stored, kernelMayHaveLostState()];
  }

  onBroken(target: Ref, error: Rejection): void {
    this.notes.push(`${target === this.watched} ${error.code} ${error.stateLost}`);
  }

  post(letter: number): void {
    this.bag.push(letter);
    wakeAtGroupEnd(this);
  }

  onGroupEnd(): void {
    this.notes.push(this.bag.splice(0).join());
  }

  desk(isOpen: boolean): string {
    if (isOpen) grant("desk", this);
    else withdrawGrant("desk");
    return address();
  }

  who(): string | undefined {
    return caller();
  }

  visit(other: string): Sent<string | undefined> {
    return E(granted<Office>(other, "desk")).who();
  }

  lend(loan: number, isBack: boolean): void {
    if (isBack) OVERDUE.clear(loan);
    else OVERDUE.raiseAfter(1000, loan);
  }
}
