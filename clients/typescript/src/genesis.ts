// The two documents that a member starts from: genesis and the roster (docs/spec/ledger.md).

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { validSeats, verify } from "./group.js";
import type { Address } from "./share.js";
import { type Bytes, checking, ensure, H, hex, join, list, text, u32, u64, unhex } from "./wire.js";

/** A gateway, as genesis or the roster lists it. */
export interface Listing {
  name: string;
  /** host:port */
  address: string;
  /** In hexadecimal. */
  key: string;
}

interface GenesisFile {
  version: number;
  name: string;
  round_seconds: number;
  authority: { threshold: number; keys: string[] };
  pools: (Listing & { operator: string })[][];
  gateways: Listing[] | null;
  grants: { key: string; from: number; to: number }[] | null;
  founding_keys: string[][];
  contributors: { operator: string; key: string; commitment: string }[] | null;
  reveals?: { value: string; signature: string }[];
}

interface RosterFile {
  version: number;
  ledger: string;
  number: number;
  cards: { name: string; sign: string; read: string }[] | null;
  gateways: Listing[] | null;
  endorsements: { key: string; signature: string }[] | null;
}

function key(digits: string): Bytes {
  ensure(digits.length === 64, "bad_config", "a key has 64 hexadecimal digits");
  return unhex(digits);
}

const listing = (g: Listing) => join(text(g.name), text(g.address), key(g.key));

export type Genesis = ReturnType<typeof parseGenesis>;

/** Genesis is the root of trust: whoever supplies it answers for it. */
export function parseGenesis(json: string) {
  return checking("bad_config", () => {
    const g: GenesisFile = JSON.parse(json);
    ensure(g.version === 3, "bad_config", `genesis: version: is ${g.version}, but this build reads 3; use a matching build`);
    ensure(validSeats(g.pools.length), "bad_config", "genesis: pools: there must be 4 to 64; get a fresh copy");
    const gateways = g.gateways ?? [];
    const terms = join(
      join(u32(g.version), text(g.name), u64(g.round_seconds), u32(g.authority.threshold), list(g.authority.keys.map(key))),
      list(g.pools.map((pool) => list(pool.map((n) => join(text(n.name), text(n.operator), text(n.address), key(n.key)))))),
      list(gateways.map(listing)),
      list((g.grants ?? []).map((grant) => join(key(grant.key), u64(grant.from), u64(grant.to)))),
      list(g.founding_keys.map((keys) => list(keys.map(key)))),
      list((g.contributors ?? []).map((c) => join(text(c.operator), key(c.key), key(c.commitment)))),
    );
    const reveals = g.reveals ?? [];
    const id = H("genesis", terms, list(reveals.map((r) => join(key(r.value), unhex(r.signature)))));
    const seed = H("founding-seed", H("genesis-terms", terms, list([])), ...reveals.map((r) => key(r.value)));
    const founders = g.pools.map((pool, seat) => {
      const ticket = bytesToNumberBE(H("founding-ticket", seed, u64(seat)).subarray(0, 8));
      const i = Number(ticket % BigInt(pool.length));
      return { identity: key(pool[i].key), signing: key(g.founding_keys[seat][i]) };
    });
    return { id, authority: g.authority, founders, gateways };
  });
}

/** The members, as the authority endorsed them. */
export class Roster {
  /** If there are any, they replace those of genesis. */
  readonly gateways: Listing[];
  readonly #cards: (Address & { name: string })[];
  readonly #names: Map<string, string>;

  constructor({ id, authority }: Genesis, json: string) {
    [this.#cards, this.gateways] = checking("bad_config", () => {
      const r: RosterFile = JSON.parse(json);
      ensure(r.version === 1 && r.ledger === hex(id), "bad_config", "the roster is of another version or ledger; get a fresh copy");
      const cards = (r.cards ?? []).map((c) => ({ name: c.name, sign: key(c.sign), read: key(c.read) }));
      const gateways = r.gateways ?? [];
      const digest = H(
        "roster",
        id,
        u64(r.number),
        list(cards.map((c) => join(text(c.name), c.sign, c.read))),
        list(gateways.map(listing)),
      );
      const endorsed = (k: string) => r.endorsements?.some((e) => e.key === k && verify(key(k), digest, unhex(e.signature)));
      ensure(
        authority.keys.filter(endorsed).length >= authority.threshold,
        "bad_config",
        "roster: endorsements: too few; have the authority sign it",
      );
      return [cards, gateways] as const;
    });
    this.#names = new Map(this.#cards.map((c) => [hex(c.sign), c.name]));
  }

  address(name: string): Address {
    const card = this.#cards.find((c) => c.name === name);
    ensure(card, "unknown_member", "nobody of that name is on the roster");
    return { sign: card.sign, read: card.read };
  }

  /** The member that has this signing key, if any. */
  nameOf(signingKey: Bytes): string | undefined {
    return this.#names.get(hex(signingKey));
  }
}
