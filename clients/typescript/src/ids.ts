import { randomUUID } from "node:crypto";

/** A dated ID for a settlement: a version 7 UUID. */
export function newId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** A fresh idempotency key. A repeat under it says how old it is, even in another process. */
export function newKey(): string {
  return newId().replaceAll("-", "");
}
