import { Stored } from "@vatkeep/vat";

import { decline } from "./cards/old.cjs";
import { Declined } from "./declined.js";
import { refusal } from "./rules.js";

export default class Till extends Stored {
  isDeclined(): boolean {
    return decline() instanceof Declined;
  }

  refusalsName(): string {
    return refusal().constructor.name;
  }
}
