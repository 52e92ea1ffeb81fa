import { Stored } from "@vatkeep/vat";

import { Declined, loaded, vet } from "./shared.js";

const RULE = vet;

export default class Shop extends Stored {
  isDeclined(amount: number): boolean {
    return RULE(amount) instanceof Declined;
  }

  clocks(): unknown[] {
    return [...loaded, Date.now() > 0];
  }
}
