// A query about one trade, and a dealer's sealed answer to it (docs/spec/reading.md).

import { gcm } from "@noble/ciphers/aes.js";
import { readRun } from "./batch.js";
import { G, Hs, IDENTITY, parsePoint, parseScalar, type Point, times } from "./group.js";
import type { Proof } from "./verifier.js";
import { type Bytes, decode, type Decoder, ensure, H, join, list, u32, u64, u8, VERSION } from "./wire.js";

/** What a query asks for toward the trade's key. */
export enum Secret {
  None,
  KeyShares,
  VaultShares,
  ProvenVaultShares,
  /** No secret and no trade, but the dealer's word that a header is on its ledger. */
  Confirmation,
}

/** What a query asks for toward the trade's ciphertext. */
export enum Text {
  None,
  Pieces,
  ProvenPieces,
  Columns,
}

export enum Verdict {
  Denied,
  Allowed,
  Given,
  /** Denied, unless by a block that the dealer lacks. */
  Unsure,
}

export const encodeQuery = (
  epoch: number,
  { header, entryIndex, index }: Proof,
  reader: Bytes,
  ephemeral: Bytes,
  secret: Secret,
  text: Text,
  columnSize: number,
  held: number[],
) => {
  const query = join(VERSION, u64(epoch), u64(header.height), u32(entryIndex), list([u32(index)]), reader, ephemeral, u8(secret), u8(text));
  if (text === Text.Columns) return join(query, u32(columnSize), encodeSeats(held));
  return text === Text.ProvenPieces ? join(query, encodeSeats(held)) : query;
};

function encodeSeats(seats: number[]): Bytes {
  const bits = new Uint8Array(8);
  for (const seat of seats) bits[7 - (seat >> 3)] |= 1 << (seat & 7);
  return bits;
}

/**
 * Takes the secrets of the query's two keys, and the seat's delivery key. Without a result, the answer is not from this seat to this query.
 * Others may know the reader's secret, so the ephemeral one is what keeps them from answering in a dealer's name.
 */
export function unseal(reader: bigint, ephemeral: bigint, Y: Point, queryDigest: Bytes, seat: number, answer: Bytes): Bytes | undefined {
  const key = H("answer-key", times(reader, Y), times(ephemeral, Y), queryDigest, u8(seat));
  try {
    const sealed = decode(answer, (d) => (d.version(), d.bytes()));
    return gcm(key, sealed.subarray(0, 12)).decrypt(sealed.subarray(12));
  } catch {
    return undefined;
  }
}

export type Disclosure = ReturnType<typeof readDisclosure>;

export function readDisclosure(d: Decoder) {
  ensure(d.u32() === 1, "malformed", "a verdict on other than one trade");
  const verdict: Verdict = d.u8(Verdict.Unsure);
  return {
    verdict,
    share: verdict === Verdict.Given ? d.hash() : undefined,
    proof: d.optional(() => [parseScalar(d.hash()), parseScalar(d.hash())]),
    pieces: d.list(64, () => ({ seat: d.u32(63), bare: d.bytes(), run: d.optional(readRun) })),
    columns: d.list(64, () => ({ seat: d.u32(63), pieces: d.bytes() })),
  };
}

/** A seat's vault share times G. */
export const publicShare = (vault: Point[], seat: number): Point =>
  vault.reduceRight((sum, a) => sum.multiplyUnsafe(BigInt(seat + 1)).add(a), IDENTITY);

/** Whether a disclosure proves that its share is to R what K is to G. */
export function provesShare(queryDigest: Bytes, K: Point, R: Point, { share, proof: [c, s] = [] }: Disclosure): boolean {
  const P = share && parsePoint(share);
  if (!P || c === undefined || s === undefined) return false;
  const statement = H("proof-partials", queryDigest, K.toBytes(), R.toBytes(), share);
  const commitment = (base: Point, image: Point) => base.multiplyUnsafe(s).subtract(image.multiplyUnsafe(c)).toBytes();
  return c === Hs("proof-challenge", statement, commitment(G, K), commitment(R, P));
}
