import { Stored } from "@vatkeep/vat";

import { cardFee } from "./cards/rules.js";
import { FEE } from "./fee.js";

export default class Fees extends Stored {
  fees(): number[] {
    return [FEE, cardFee];
  }
}
