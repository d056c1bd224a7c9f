// A member's secrets, and the keys that it derives for each trade (docs/spec/sharing.md).

import { ed25519 } from "@noble/curves/ed25519.js";
import type { Box } from "./audit.js";
import { type Front, SERIAL_BYTES, tradeId } from "./commitment.js";
import { Fn, G, Hs, Hs4, parseKey, parseScalar, times } from "./group.js";
import { type Bytes, copyOf, ensure, equal, H, H4, join, u32, u8, utf8 } from "./wire.js";

/** A member's public keys. */
export interface Address {
  sign: Bytes;
  read: Bytes;
}

export const sameAddress = (a: Address, b: Address) => equal(a.sign, b.sign) && equal(a.read, b.read);

/** Who opens a trade. The value is the place of that reader's tag and wrap. */
export enum Role {
  Author,
  Counterparty,
  /** A grant's holder. It has a wrap, and no tag. */
  Auditor,
}

/** What it takes to read one trade. */
export interface Access {
  role: Role;
  /** The key to which dealers seal their answers. */
  key: bigint;
  /** The secret that opens the role's wrap. An auditor's is 0, which serves only where the trade's epoch has no audit key. */
  secret: bigint;
}

/** The ID that one card has for one key of an order. Only who knows kappa can save a trade under it. */
export interface Slot {
  birth: number;
  kappa: Bytes;
}

export const KAPPA_BYTES = 16;

export const orderSecret = ({ birth, kappa }: Slot) => Hs4("order-key", kappa, u32(birth));
export const serialOf = (birth: number, K: Bytes) => H4("order-serial", u32(birth), K).subarray(0, SERIAL_BYTES);
export const slotId = (slot: Slot) => join(u32(slot.birth), serialOf(slot.birth, times(orderSecret(slot), G)));

export const readerTag = (R: Bytes, role: Role, p: bigint) => H("reader-tag", R, u8(role), times(p, G)).subarray(0, 16);

/** A party's one-time key in the keyed form. The point is r times its read key. */
export const partyKey = (role: Role, point: Bytes, R: Bytes, id: Bytes) => Hs4("party-key", u8(role), point, R, id);

/** The counterparty's one-time key in the first form. */
export const firstCounterpartyKey = (point: Bytes, R: Bytes) => Hs("counterparty-key", point, R);

export class Keys {
  readonly address: Address;
  readonly #seed: Bytes;
  readonly #reading: bigint;

  constructor(seed: Bytes) {
    this.#seed = copyOf(seed, "a member's seed", "bad_config");
    ensure(seed.length === 32, "bad_config", "a member's seed has 32 bytes");
    this.#reading = Hs("member-reading", seed);
    this.address = { sign: ed25519.getPublicKey(H("member-signing", seed)), read: times(this.#reading, G) };
  }

  sign(digest: Bytes): Bytes {
    return ed25519.sign(digest, H("member-signing", this.#seed));
  }

  /** Hashes the seed with some parts, under a label of version 4. */
  derive(name: string, ...parts: Bytes[]): Bytes {
    return H4(name, this.#seed, ...parts);
  }

  slot(ledger: Bytes, birth: number, key: string): Slot {
    return { birth, kappa: this.derive("order-secret", ledger, u32(birth), utf8(key)).subarray(0, KAPPA_BYTES) };
  }

  get #grantSecret(): bigint {
    return Hs("member-grant", this.#seed);
  }

  /** The key that a grant to this member names. */
  get grantKey(): Bytes {
    return times(this.#grantSecret, G);
  }

  /** Returns the secret of an audit key, if one of the boxes holds it for this member. The secret proves itself, so boxes may come from anyone. */
  openBox(auditKey: Bytes, boxes: Box[]): bigint | undefined {
    const { grantKey } = this;
    const box = boxes.find((box) => equal(box.auditKey, auditKey) && equal(box.grantee, grantKey));
    const [S, sealed] = [parseKey(auditKey), box && parseScalar(box.sealed)];
    if (!S || sealed === undefined) return undefined;
    const secret = Fn.create(sealed - Hs4("audit-box", auditKey, grantKey, times(this.#grantSecret, S)));
    return secret !== 0n && equal(times(secret, G), auditKey) ? secret : undefined;
  }

  /** Reads as the party whose tag is this member's, or else by the member's grants. Anyone can plant a tag, so it names no party. */
  access(m: Front): Access {
    const point = times(this.#reading, parseKey(m.R) ?? G);
    const keys = m.serial
      ? [Role.Author, Role.Counterparty].map((role) => partyKey(role, point, m.R, tradeId(m)))
      : [Hs("author-key", this.#seed, m.R), firstCounterpartyKey(point, m.R)];
    const role = keys.findIndex((key, role) => equal(readerTag(m.R, role, key), m.tags[role]));
    if (role < 0) return { role: Role.Auditor, key: this.#grantSecret, secret: 0n };
    return { role, key: keys[role], secret: this.#reading };
  }
}
