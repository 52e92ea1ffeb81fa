import { FEE } from "./fee.ts";

export const cardFee = FEE;
