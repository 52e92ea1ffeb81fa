/** The types of a vat's class, as a client sees them. */

import type { Ref } from "./values.js";

/** A reference to a `T`. Any `Ref` will do for one. */
export type RefTo<T> = Ref & { readonly "~to"?: T };

/** A value of a vat's type, on this side. JSON does not say which integers are `bigint`s, so only those past 2^53 are. */
export type Outside<T> = T extends { readonly "~ref": infer Target }
  ? RefTo<Target>
  : T extends Ref | Uint8Array | Map<unknown, unknown> | string | number | boolean
    ? T
    : T extends PromiseLike<unknown>
      ? Ref
      : T extends bigint
        ? number | bigint
        : T extends undefined
          ? T | null
          : T extends object
            ? { [Name in keyof T]: Outside<T[Name]> }
            : T;

/** Only the kernel calls these. */
type Hook = `on${"Upgrade" | "SendFailed" | "Cancel" | "TakeOver" | "Broken" | "GroupEnd"}`;

/** The methods of a vat's class, as a client calls them. */
export type Remote<T> = {
  [
    Name in keyof T as T[Name] extends (...args: never[]) => unknown ? Exclude<Name, Hook> : never
  ]: T[Name] extends (...args: infer Args) => infer Result
    ? (...args: { [Place in keyof Args]: Outside<Args[Place]> }) => Promise<Outside<Awaited<Result>>>
    : never;
};
