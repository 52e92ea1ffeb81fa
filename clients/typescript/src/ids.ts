import { randomUUID } from "node:crypto";

/** A dated ID for a settlement, or an idempotency key: a version 7 UUID. */
export function newId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
