import { E, notify, Stored, type Ref, type SendFailure } from "@vatkeep/vat";

/** Each of the fifty modules has another. */
const EDITION = 0;

export default class Counter extends Stored {
  static routine = { payments: ["*"] };

  private total = 0;
  private begun = 0;
  private finished = 0;
  private refused = 0;

  edition(): number {
    return EDITION;
  }

  tally(): number[] {
    return [this.total, this.begun, this.finished, this.refused];
  }

  add(amount: number): number {
    this.total += amount;
    return amount;
  }

  price(lines: number, each: number): number {
    const order = Array.from({ length: lines }, (_, line) => ({ quantity: line + 1, each }));
    this.begun++;
    return order.reduce((sum, line) => sum + line.quantity * line.each, 0);
  }

  async relay(other: Ref<Counter>, amount: number): Promise<number> {
    const echoed = await E(other).add(amount);
    this.finished++;
    return echoed;
  }

  /** Two rounds of two calls, as in a settlement. */
  async pay(other: Ref<Counter>): Promise<void> {
    this.begun++;
    await Promise.all([E(other).add(1), E(other).add(1)]);
    await Promise.all([E(other).add(1), E(other).add(1)]);
    this.finished++;
  }

  fill(other: Ref<Counter>, count: number): void {
    for (let i = 0; i < count; i++) notify<Counter>(this).pay(other);
  }

  onSendFailed({ error }: SendFailure): void {
    if (error.isBackpressure) this.refused++;
    else console.error(error);
  }
}
