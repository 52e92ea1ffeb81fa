import { revoke, Stored, StoredMap } from "@vatkeep/vat";

export class Hold extends Stored {
  private bank: Bank;
  private account: number;
  private amount: bigint;

  constructor(bank: Bank, account: number, amount: bigint) {
    super();
    this.bank = bank;
    this.account = account;
    this.amount = amount;
  }

  commit(): void {
    this.end(this.amount);
  }

  release(): void {
    this.end(-this.amount);
  }

  private end(credit: bigint): void {
    if (credit > 0n) this.bank.deposit(this.account, credit);
    revoke(this);
  }
}

export default class Bank extends Stored {
  private balances = new StoredMap<number, bigint>();

  balance(account: number): bigint {
    return this.balances.get(account) ?? 0n;
  }

  deposit(account: number, amount: bigint): void {
    const balance = this.balance(account) + amount;
    if (balance < 0n) throw Object.assign(new RangeError("insufficient funds"), { data: { account } });
    this.balances.set(account, balance);
  }

  reserve(account: number, amount: bigint): Hold {
    if (amount < 0n) this.deposit(account, amount);
    return new Hold(this, account, amount);
  }
}
