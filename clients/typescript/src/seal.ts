// A block's seal: a quorum of the ordering engine's precommits (docs/spec/ordering.md).

import { sha256 } from "@noble/hashes/sha2.js";
import { quorum, verify } from "./group.js";
import { type Bytes, decode, type Decoder, ensure, equal, H, hex, join, range, u32, u64, u8, utf8 } from "./wire.js";

export const readSeal = (d: Decoder) =>
  d.keep(() => ({
    round: d.u32(2 ** 31 - 1),
    bodyHash: d.hash(),
    p: range(4).map(d.hash),
    parts: d.u32(),
    partsRoot: d.hash(),
    seats: readSeats(d.fixed(8)),
    signatures: d.list(64, () => d.fixed(64)),
  }));

export type Seal = ReturnType<typeof readSeal>;

/** The size of a seal up to its signatures. It ends with their number, in four bytes. */
const SEAL_HEAD_BYTES = 4 + 5 * 32 + 4 + 32 + 8 + 4;

/** Returns the seal with which some bytes end. It verifies nothing. */
export function lastSeal(data: Bytes): Seal {
  const head = (count: number) => data.subarray(-SEAL_HEAD_BYTES - 64 * count, data.length - 64 * count);
  const count = range(65).find(
    (count) => equal(head(count).subarray(-4), u32(count)) && readSeats(head(count).subarray(-12, -4)).length === count,
  );
  ensure(count, "bad_block", "the block does not end with a seal");
  return decode(data.subarray(-SEAL_HEAD_BYTES - 64 * count), readSeal);
}

const readSeats = (bits: Bytes) => range(64).filter((seat) => (bits[7 - (seat >> 3)] >> (seat & 7)) & 1);
const leaf = (...x: Bytes[]) => sha256(join(u8(0), ...x));
const node = (a: Bytes, b: Bytes) => sha256(join(u8(1), a, b));
const varint = (n: number): Bytes => (n < 128 ? u8(n) : join(u8((n & 127) | 128), varint(n >>> 7)));
const sized = (b: Bytes) => join(varint(b.length), b);
const field = (tag: number, ...parts: Bytes[]) => join(u8(tag), sized(join(...parts)));
const fixed64 = (tag: number, n: number) => join(u8(tag), u64(n).reverse());

function precommit(ledger: Bytes, epoch: number, height: number, header: Bytes, { round, bodyHash, p, parts, partsRoot }: Seal): Bytes {
  const data = node(leaf(sha256(header)), leaf(bodyHash));
  const blockHash = node(node(p[2], node(p[1], node(leaf(field(0x0a, data)), p[0]))), p[3]);
  return sized(
    join(
      Uint8Array.of(0x08, 0x02),
      fixed64(0x11, height),
      round ? fixed64(0x19, round) : new Uint8Array(),
      field(0x22, field(0x0a, blockHash), field(0x12, u8(0x08), varint(parts), field(0x12, partsRoot))),
      field(0x2a),
      field(0x32, utf8(hex(H("chain", ledger, u64(epoch)).subarray(0, 24)))),
    ),
  );
}

export function checkSeal(ledger: Bytes, epoch: number, signingKeys: Bytes[], height: number, header: Bytes, seal: Seal) {
  const { seats, signatures } = seal;
  const n = signingKeys.length;
  ensure(
    seal.parts > 0 && seats.length === signatures.length && seats.every((seat) => seat < n),
    "bad_block",
    "the seal has the wrong shape",
  );
  ensure(seats.length >= quorum(n), "bad_block", `the seal has ${seats.length} signatures of the ${quorum(n)} needed`);
  const signed = precommit(ledger, epoch, height, header, seal);
  seats.forEach((seat, k) =>
    ensure(verify(signingKeys[seat], signed, signatures[k]), "bad_block", `seat ${seat} did not sign block ${height}`),
  );
}
