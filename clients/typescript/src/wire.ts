// The ledger's encoding, its labelled hash and its trees (docs/spec/ledger.md).

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { equalBytes as equal, bytesToHex as hex, concatBytes as join, hexToBytes as unhex, utf8ToBytes as utf8 };
export type Bytes = Uint8Array;

/** A refusal with a stable code, such as "not_authorized". It never holds a secret. */
export class SealedError extends Error {
  constructor(
    readonly code: string,
    readonly reason: string,
    /** Zero unless waiting will help. */
    readonly retryAfterMs = 0,
  ) {
    super(`${code}: ${reason}`);
  }
}

export function ensure(holds: unknown, code: string, reason: string): asserts holds {
  if (!holds) throw new SealedError(code, reason);
}

/** Copies a caller's bytes. Uint8Array.from alone would turn a string, or wider numbers, into other bytes in silence. */
export function copyOf(given: Bytes, what: string, code = "malformed"): Bytes {
  const isBytes = ArrayBuffer.isView(given) && given[Symbol.toStringTag] === "Uint8Array"; // instanceof fails across realms
  ensure(isBytes, code, `${what} must be a Uint8Array`);
  return Uint8Array.from(given);
}

/** These end a call at once, so they must rest on a proof and never on a gateway's word. */
export const FINAL_CODES = ["too_old", "no_audit_key"];

/** Runs a check of outside input, and gives one code to every way in which it fails. Only too_old stays, as it finds no fault. */
export function checking<T>(code: string, check: () => T): T {
  try {
    return check();
  } catch (err) {
    if (err instanceof SealedError && err.code === "too_old") throw err;
    throw new SealedError(code, err instanceof SealedError ? err.reason : `not in the expected form (${err})`);
  }
}

export const range = (length: number) => Array.from({ length }, (_, i) => i);
export const isZero = (b: Bytes) => b.every((byte) => byte === 0);
export const base64 = (b: Bytes) => btoa(Array.from(b, (byte) => String.fromCharCode(byte)).join(""));
export const unbase64 = (text: string) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

export function u64(n: number): Bytes {
  ensure(Number.isSafeInteger(n) && n >= 0, "malformed", `${n} is not a whole number below 2^53`);
  const b = new Uint8Array(8);
  new DataView(b.buffer).setBigUint64(0, BigInt(n));
  return b;
}
export const u32 = (n: number) => u64(n).subarray(4);
export const u8 = (n: number) => Uint8Array.of(n);
export const bytes = (b: Bytes) => concatBytes(u32(b.length), b);
export const text = (s: string) => bytes(utf8ToBytes(s));
export const VERSION = u8(1);

/** Unlike join, this takes more items than a call can have arguments. */
export function list(items: Bytes[]): Bytes {
  const out = new Uint8Array(items.reduce((size, item) => size + item.length, 4));
  out.set(u32(items.length));
  items.reduce((at, item) => (out.set(item, at), at + item.length), 4);
  return out;
}

/** Reads one value from the whole of data. */
export function decode<T>(data: Bytes, read: (d: Decoder) => T): T {
  const d = new Decoder(data);
  const value = read(d);
  ensure(d.rest().length === 0, "malformed", "trailing bytes");
  return value;
}

/** Takes fields off the front of some bytes, which the results alias. */
export class Decoder {
  #at = 0;
  constructor(private readonly data: Bytes) {}

  fixed(length: number): Bytes {
    ensure(length <= this.data.length - this.#at, "malformed", "cut short");
    return this.data.subarray(this.#at, (this.#at += length));
  }

  get more(): boolean {
    return this.#at < this.data.length;
  }

  #number(length: number, limit: number): number {
    const n = this.fixed(length).reduce((high, byte) => high * 256 + byte, 0);
    ensure(n <= limit, "malformed", `${n} is over the limit of ${limit}`);
    return n;
  }

  u8 = (limit = 255) => this.#number(1, limit);
  u32 = (limit = 2 ** 32 - 1) => this.#number(4, limit);
  u64 = () => this.#number(8, Number.MAX_SAFE_INTEGER);
  hash = () => this.fixed(32);
  rest = () => this.fixed(this.data.length - this.#at);
  bytes = (limit?: number) => this.fixed(this.u32(limit));
  list = <T>(limit: number, read: (d: Decoder) => T) => range(this.u32(limit)).map(() => read(this));
  optional = <T>(read: (d: Decoder) => T) => (this.u8(1) ? read(this) : undefined);
  path = () => this.list(32, this.hash);
  version = () => ensure(this.u8() === 1, "malformed", "a format version that this build does not read");

  /** Reads fields that an older format lacks, if their tag stands in front of the list that comes next. */
  extension<T>(read: (d: Decoder) => T): T | undefined {
    if (!range(4).every((i) => this.data[this.#at + i] === 0xff)) return undefined;
    this.#at += 4;
    return read(this);
  }

  /** Reads a value and keeps its encoding, which is what gets hashed. */
  keep<T extends object>(read: () => T): T & { encoded: Bytes } {
    const from = this.#at;
    return { ...read(), encoded: this.data.subarray(from, this.#at) };
  }
}

function labelled(name: string, parts: Bytes[]): Bytes {
  const label = utf8ToBytes(name);
  return parts.reduce((h, part) => h.update(part), sha256.create().update(u8(label.length)).update(label)).digest();
}

/** SHA-256 under a label. */
export const H = (name: string, ...parts: Bytes[]) => labelled(`sealed/1/${name}`, parts);
/** The same under a label that came with version 4 of the protocol. */
export const H4 = (name: string, ...parts: Bytes[]) => labelled(`sealed/4/${name}`, parts);

export function treeRoot(level: Bytes[]): Bytes {
  if (level.length === 1) return level[0];
  const parent = (i: number) => (2 * i + 1 < level.length ? H("node", level[2 * i], level[2 * i + 1]) : level[2 * i]);
  return treeRoot(range(Math.ceil(level.length / 2)).map(parent));
}

/** The root that a path leads to from the index-th of count leaves, or no bytes if it does not fit there. */
export function pathRoot(leaf: Bytes, path: Bytes[], index: number, count: number): Bytes {
  const none = new Uint8Array();
  if (index < 0 || index >= count) return none;
  let used = 0;
  for (; count > 1; index >>= 1, count = (count + 1) >> 1) {
    if ((index ^ 1) >= count) continue;
    const sibling = path[used++];
    if (!sibling) return none;
    leaf = index % 2 ? H("node", sibling, leaf) : H("node", leaf, sibling);
  }
  return used === path.length ? leaf : none;
}
