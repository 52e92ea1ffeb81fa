/** The TypeScript client for Vatkeep kernels. */

export { Client, PENDING, type ClientOptions, type Remote } from "./client.js";
export { OutcomeUnknown, Refused, Rejected, VatkeepError, type Effect } from "./errors.js";
export { newId } from "./ids.js";
export * from "./settlement.js";
export { Ref } from "./values.js";
