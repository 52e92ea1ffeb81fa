/** The SDK of TypeScript vats. It runs only in a kernel; a test imports a vat with `import type`. */

export { Alarm } from "./alarms.js";
export {
  address,
  call,
  caller,
  check,
  E,
  fingerprint,
  grant,
  granted,
  member,
  notify,
  openPromise,
  rejected,
  tail,
  withdrawGrant,
  type Calls,
  type Deadline,
  type Notices,
  type Ref,
  type Resolver,
  type Sent,
  type Target,
} from "./calls.js";
export { Elapsed, Rejection, type Code, type Effect } from "./errors.js";
export { incarnation, kernelMayHaveLostState, random } from "./globals.js";
export {
  revoke,
  Stored,
  StoredMap,
  wakeAtGroupEnd,
  wakeOnRestore,
  watch,
  type Frozen,
  type Key,
  type OpenCall,
  type SendFailure,
  type Start,
} from "./stored.js";
export { moment, sleep, sleepUntil, timeout, timeoutAt } from "./waits.js";
