// A roster's log, which only grows, and the head that names it (docs/spec/members.md).

import { encodeListing, type Genesis, MAX_GATEWAYS, MAX_TEXT_BYTES } from "./genesis.js";
import type { RosterFile, RosterRef } from "./rosterfile.js";
import { readSigners, signedByAuthority, successionDigest } from "./succession.js";
import { type Bytes, decode, Decoder, ensure, H, hex, join, list, text, treeRoot, u32, u64, u8, unhex } from "./wire.js";

export const MAX_CARDS = 1 << 20;
export const MAX_EARLIER = 1 << 20;
/** The size of each piece of a log but the last. The pieces are the leaves of a tree. */
export const PIECE_BYTES = 16 << 10;
/** The format whose digest is one hash of the whole roster, so that no piece of it can be verified before the last. */
export const FLAT_VERSION = 4;
export const ROSTER_VERSION = 5;
const MAX_LOG_BYTES = 154 * MAX_CARDS + 33 * MAX_EARLIER;
const [FOLLOWS, ADMITS, RETIRES] = [0, 1, 2];

const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const words = (d: Decoder) => decoder.decode(d.bytes(MAX_TEXT_BYTES));

export function encodeLog({ cards, earlier }: Pick<RosterFile, "cards" | "earlier">): Bytes {
  const events = earlier.map((digest, i) => ({ number: i + 2, bytes: join(u8(FOLLOWS), unhex(digest)) }));
  let number = 0;
  cards.forEach((c, i) => {
    number = Math.max(number, c.since);
    events.push({ number, bytes: join(u8(ADMITS), text(c.name), unhex(c.sign), unhex(c.read), u64(c.since)) });
    if (c.until) events.push({ number: Math.max(number, c.until), bytes: join(u8(RETIRES), u32(i), u64(c.until)) });
  });
  events.sort((a, b) => a.number - b.number || a.bytes[0] - b.bytes[0]);
  return list(events.map((e) => e.bytes)).subarray(4);
}

/** Applies whole events to a roster. It changes the two lists, but no card in them. */
export function replay({ cards, earlier, number }: RosterFile, events: Bytes) {
  for (const d = new Decoder(events); d.more;) {
    const kind = d.u8(RETIRES);
    if (kind === FOLLOWS) earlier.push(hex(d.hash()));
    if (kind === ADMITS) cards.push({ name: words(d), sign: hex(d.hash()), read: hex(d.hash()), since: d.u64(), until: 0 });
    if (kind !== RETIRES) continue;
    const [index, until] = [d.u32(), d.u64()];
    ensure(cards[index]?.until === 0 && cards[index].since < until && until <= number, "malformed", `card ${index} cannot be retired`);
    cards[index] = { ...cards[index], until };
  }
}

export const pieceHash = (piece: Bytes) => H("roster-piece", piece);

/** As much of a log as it takes to find its root, and that of any longer one. */
export class LogSum {
  constructor(
    /** The hash of each piece that is full. */
    readonly full: Bytes[] = [],
    readonly tail: Bytes = new Uint8Array(),
  ) {}

  get size(): number {
    return this.full.length * PIECE_BYTES + this.tail.length;
  }

  get root(): Bytes {
    return this.size === 0 ? new Uint8Array(32) : treeRoot(this.tail.length > 0 ? [...this.full, pieceHash(this.tail)] : this.full);
  }

  /** The sum of the log that goes on with more bytes. */
  with(more: Bytes): LogSum {
    const full = [...this.full];
    let rest: Bytes = join(this.tail, more);
    for (; rest.length >= PIECE_BYTES; rest = rest.subarray(PIECE_BYTES)) full.push(pieceHash(rest.subarray(0, PIECE_BYTES)));
    return new LogSum(full, rest.slice());
  }
}

/** A roster with the size and the root of its log in place of its cards and earlier digests. */
export interface Head {
  file: RosterFile;
  ref: RosterRef;
  size: number;
  root: Bytes;
  /** Whether the endorsements cover the whole head. Of a flat roster they cover only the digest. */
  proven: boolean;
  /** Equal for heads that differ only in their endorsements. */
  key: string;
}

export const encodeGatewaysAndPin = (r: RosterFile) =>
  join(
    list(r.gateways.map(encodeListing)),
    list(r.removed_gateways.map((g) => join(encodeListing(g), u64(g.until)))),
    r.pin ? join(u8(1), unhex(r.pin), u64(r.pin_time_ms)) : u8(0),
  );

export const headDigest = (r: RosterFile, { size, root }: { size: number; root: Bytes }) =>
  H("roster-head", unhex(r.ledger), u64(r.number), u32(size), root, encodeGatewaysAndPin(r));

/** Decodes a head, and checks that the ledger's authority endorsed its roster. */
export function parseHead(genesis: Genesis, data: Bytes): Head {
  return decode(data, (d) => {
    const listing = () => ({ name: words(d), address: words(d), key: hex(d.hash()) });
    const [ledger, number, size, root] = [hex(d.hash()), d.u64(), d.u32(MAX_LOG_BYTES), d.hash()];
    const gateways = d.list(MAX_GATEWAYS, listing);
    const removed_gateways = d.list(MAX_GATEWAYS, () => ({ ...listing(), until: d.u64() }));
    const pin = d.optional(() => ({ pin: hex(d.fixed(148)), pin_time_ms: d.u64() })) ?? { pin: "", pin_time_ms: 0 };
    const flatDigest = d.optional(d.hash);
    const signers = readSigners(d);
    const version = flatDigest ? FLAT_VERSION : ROSTER_VERSION;
    const file = { version, ledger, number, earlier: [], cards: [], gateways, removed_gateways, ...pin, ...signers };
    const content = headDigest(file, { size, root });
    const digest = flatDigest?.slice() ?? content;
    ensure(ledger === hex(genesis.id) && signedByAuthority(genesis, digest, signers), "malformed", "the authority did not sign the roster");
    return {
      file,
      ref: { number, digest },
      size,
      root,
      proven: !flatDigest,
      key: hex(join(content, digest, successionDigest(genesis.id, signers.succession))),
    };
  });
}
