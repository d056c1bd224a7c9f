// The time that a call has, shared among its steps.

import type { CallOptions } from "./failover.js";

/** Gives each step of a call what is left of its time. */
export type Deadline = () => CallOptions;

export function deadlineOf({ timeoutMs = 60_000, signal }: CallOptions = {}): Deadline {
  const deadline = performance.now() + timeoutMs;
  return () => ({ timeoutMs: deadline - performance.now(), signal });
}
