// The part of CBOR (RFC 8949) that deals use: maps from unsigned keys to integers, strings and other such maps.
// Only the core deterministic encoding is read, because a second spelling of a deal would have a second ID.

import { type Bytes, decode, type Decoder, ensure, equal, join, u8, utf8 } from "./wire.js";

export type Value = bigint | string | Bytes | Fields;
export type Fields = Map<bigint, Value>;

const [UNSIGNED, NEGATIVE, BYTES, TEXT, MAP] = [0, 1, 2, 3, 5];
/** Bounds the entries of a map. */
export const MAX_FIELDS = 64;

const textDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

function head(major: number, argument: bigint | number): Bytes {
  const n = BigInt(argument);
  if (n < 24n) return u8((major << 5) | Number(n));
  const width = [8n, 16n, 32n, 64n].findIndex((bits) => n >> bits === 0n);
  const wide = new DataView(new ArrayBuffer(8));
  wide.setBigUint64(0, n);
  return join(u8((major << 5) | (24 + width)), new Uint8Array(wide.buffer, 8 - (1 << width)));
}

export function encodeCbor(value: Value): Bytes {
  if (typeof value === "bigint") return value < 0n ? head(NEGATIVE, -1n - value) : head(UNSIGNED, value);
  if (typeof value === "string") return join(head(TEXT, utf8(value).length), utf8(value));
  if (!(value instanceof Map)) return join(head(BYTES, value.length), value);
  const sorted = [...value].sort(([a], [b]) => (a < b ? -1 : 1));
  return join(head(MAP, value.size), ...sorted.flat().map(encodeCbor));
}

function readValue(d: Decoder, depth: number): Value {
  const first = d.u8();
  const [major, short] = [first >> 5, first & 31];
  ensure(short < 28, "malformed", "a length is left open");
  const n = short < 24 ? BigInt(short) : d.fixed(1 << (short - 24)).reduce((high, byte) => (high << 8n) | BigInt(byte), 0n);
  if (major === UNSIGNED) return n;
  if (major === NEGATIVE && n < 2n ** 63n) return -1n - n;
  if (major === BYTES) return Uint8Array.from(d.fixed(Number(n)));
  if (major === TEXT) return textDecoder.decode(d.fixed(Number(n)));
  ensure(major === MAP && depth > 0 && n <= MAX_FIELDS, "malformed", "a value is of a type or a size that no deal has");
  const fields: Fields = new Map();
  for (let i = 0; i < n; i++) {
    const key = readValue(d, 0);
    ensure(typeof key === "bigint" && 0n <= key && key < 2n ** 63n, "malformed", "a key is not an integer from 0 to 2^63-1");
    fields.set(key, readValue(d, depth - 1));
  }
  return fields;
}

/** Reads a map. With a depth of 1 it holds no other map. */
export function decodeCbor(data: Bytes, depth: number): Fields {
  const value = decode(data, (d) => readValue(d, depth));
  ensure(value instanceof Map && equal(encodeCbor(value), data), "malformed", "it is not a map in deterministic CBOR");
  return value;
}

/** Returns a map of the values that are present, with their places in the list as keys. */
export function numbered(values: (Value | number | undefined)[]): Fields {
  const present = [...values.entries()].filter(([, value]) => value !== undefined);
  return new Map(present.map(([key, value]) => [BigInt(key), typeof value === "number" ? BigInt(value) : value!]));
}

/** Returns readers of a map's fields. Each throws for a field of another type, and gives an empty value for one that is missing. */
export function readersOf(fields: Fields) {
  const field = <T extends Value>(key: number, empty: T): T => {
    const value = fields.get(BigInt(key)) ?? empty;
    ensure(value.constructor === empty.constructor, "malformed", `field ${key} is of the wrong type`);
    return value as T;
  };
  return {
    /** An integer past 2^53 is rounded, which leaves it past every limit of a deal. */
    number: (key: number) => Number(field<bigint>(key, 0n)),
    text: (key: number) => field<string>(key, ""),
    bytes: (key: number) => field<Bytes>(key, new Uint8Array()),
    map: (key: number) => field<Fields>(key, new Map()),
  };
}
