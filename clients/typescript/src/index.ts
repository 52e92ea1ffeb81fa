/** The TypeScript client for Vatkeep kernels. */

export { Client, PENDING, type ClientOptions } from "./client.js";
export type { Restored } from "./connection.js";
export * from "./cores.js";
export { OutcomeUnknown, Refused, Rejected, VatkeepError, type Effect } from "./errors.js";
export { newId, newKey } from "./ids.js";
export * from "./payments.js";
export type { Outside, RefTo, Remote } from "./remote.js";
export * from "./settlement.js";
export { encode, Ref } from "./values.js";
