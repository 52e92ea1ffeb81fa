import { Declined } from "./declined.js";

export const loaded = [Date.now(), Math.random() < 1];

/** @param {number} amount */
export function vet(amount) {
  vet.last = amount;
  return amount > 100 ? new Declined() : undefined;
}

class Refusal extends Error {}
export const refusal = () => new Refusal();
