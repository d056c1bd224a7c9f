// The Reed-Solomon code of docs/spec/sharing.md, and the fingerprint of docs/spec/batches.md.

import { ctr } from "@noble/ciphers/aes.js";
import { threshold } from "./group.js";
import { type Bytes, join, range } from "./wire.js";

export const FINGERPRINT_SIZE = 24;

// Only ciphertext passes through these tables, so their timing gives nothing away.
const EXP = new Uint8Array(510);
const LOG = new Uint8Array(256);
for (let i = 0, x = 1; i < 255; i++, x = (x << 1) ^ (x & 0x80 ? 0x11d : 0)) {
  EXP[i] = EXP[i + 255] = x;
  LOG[x] = i;
}
const mul = (a: number, b: number) => (a && b ? EXP[LOG[a] + LOG[b]] : 0);
const div = (a: number, b: number) => mul(a, EXP[255 - LOG[b]]);

function addMultiple(sum: Bytes, factor: number, row: Bytes) {
  for (let k = 0; k < sum.length; k++) sum[k] ^= mul(factor, row[k]);
}

const cut = (data: Bytes, rows: number) => range(rows).map((j) => data.subarray((j * data.length) / rows, ((j + 1) * data.length) / rows));

function rowAt(known: [seat: number, row: Bytes][], seat: number): Bytes {
  const out = new Uint8Array(known[0][1].length);
  for (const [i, row] of known) {
    const weight = known.reduce((w, [j]) => (j === i ? w : mul(w, div(seat ^ j, i ^ j))), 1);
    if (weight) addMultiple(out, weight, row);
  }
  return out;
}

/** The row of each of n seats. */
export function encodeRows(n: number, data: Bytes): Bytes[] {
  const known = [...cut(data, threshold(n)).entries()];
  return range(n).map((seat) => rowAt(known, seat));
}

/** The data behind the first threshold of rows, by seat. A wrong row gives wrong data. */
export function decodeRows(n: number, rows: Map<number, Bytes>): Bytes {
  const known = [...rows].slice(0, threshold(n));
  return join(...range(threshold(n)).map((seat) => rowAt(known, seat)));
}

export function fingerprint(seed: Bytes, column: Bytes): Bytes {
  const [half, diagonals, maxRounds] = [FINGERPRINT_SIZE, 2 * FINGERPRINT_SIZE - 1, 32];
  let stream = ctr(seed, new Uint8Array(16)).encrypt(new Uint8Array(diagonals * maxRounds));
  do {
    const padded = new Uint8Array(2 * half * Math.ceil(column.length / (2 * half)));
    padded.set(column);
    const lines = cut(padded, 2 * half);
    for (const a of range(half)) {
      for (const b of range(half)) addMultiple(lines[a], stream[half - 1 + b - a], lines[half + b]);
    }
    column = padded.subarray(0, padded.length / 2);
    stream = stream.subarray(diagonals);
  } while (column.length > half);
  return column;
}
