// How the authority's keys are replaced, and what remains valid of the retired ones' word (docs/spec/ledger.md).

import { endorsedBy, type Genesis, MAX_AUTHORITY_KEYS, soundAuthority } from "./genesis.js";
import { binary, digits, integer, listOf, object } from "./json.js";
import { type Bytes, type Decoder, ensure, equal, H, hex, join, list, u32, u64, unhex } from "./wire.js";

const MAX_TRANSFERS = 163;

export const endorsementsShape = listOf(object({ key: digits(32), signature: binary(64) }));
export const successionShape = listOf(
  object({
    to: object({ threshold: integer, keys: listOf(digits(32)) }),
    rosters: integer,
    roster: digits(32),
    anchor: digits(32),
    endorsements: endorsementsShape,
  }),
);

/** Every transfer of the authority since genesis. Whatever later keys sign carries it. */
export type Succession = ReturnType<typeof successionShape>;

/** The roster and the anchor that were in force when keys were retired. */
export interface Legacy {
  rosters: number;
  roster: string;
  anchor: string;
}

/** What a committee holds of the succession. */
export interface Mandate extends Legacy {
  transfers: number;
  digest: Bytes;
}

const readLegacy = (d: Decoder): Legacy => ({ rosters: d.u64(), roster: hex(d.hash()), anchor: hex(d.hash()) });
const readEndorsements = (d: Decoder) =>
  d.list(MAX_AUTHORITY_KEYS, () => ({ key: hex(d.hash()), signature: d.fixed(64).slice() as Bytes }));

export function readMandate(d: Decoder): Mandate | undefined {
  const mandate = d.extension(() => ({ transfers: d.u64(), digest: d.hash(), ...readLegacy(d) }));
  ensure(mandate?.transfers !== 0, "malformed", "a mandate with no transfer");
  return mandate;
}

export function readSuccession(d: Decoder): Succession {
  const succession = d.extension(() =>
    d.list(MAX_TRANSFERS, () => ({
      to: { threshold: d.u32(MAX_AUTHORITY_KEYS), keys: d.list(MAX_AUTHORITY_KEYS, () => hex(d.hash())) },
      ...readLegacy(d),
      endorsements: readEndorsements(d),
    })),
  );
  ensure(succession?.length !== 0, "malformed", "a succession with no transfer");
  return succession ?? [];
}

/** Reads endorsements, and the succession that leads to their keys. */
export const readSigners = (d: Decoder) => ({ succession: readSuccession(d), endorsements: readEndorsements(d) });

const digestAfter = (before: Bytes, { to, rosters, roster, anchor }: Succession[number]): Bytes =>
  H(
    "succession",
    before,
    join(u32(to.threshold), list(to.keys.map((key) => unhex(key))), u64(rosters), unhex(roster), unhex(anchor), list([])),
  );

export const successionDigest = (ledger: Bytes, succession: Succession): Bytes => succession.reduce(digestAfter, ledger);

export function mandateOf(ledger: Bytes, succession: Succession): Mandate | undefined {
  const last = succession[succession.length - 1];
  if (!last) return undefined;
  const { rosters, roster, anchor } = last;
  return { transfers: succession.length, digest: successionDigest(ledger, succession), rosters, roster, anchor };
}

/** Reports whether each transfer was signed by the keys before it, and the last keys have signed a digest. */
export function signedByAuthority(genesis: Genesis, digest: Bytes, by: ReturnType<typeof readSigners>): boolean {
  let [authority, signed] = [genesis.authority, genesis.id];
  for (const transfer of by.succession) {
    if (!soundAuthority(transfer.to)) return false;
    signed = digestAfter(signed, transfer);
    if (!endorsedBy(authority, signed, transfer.endorsements)) return false;
    authority = transfer.to;
  }
  return endorsedBy(authority, digest, by.endorsements);
}

/**
 * Returns how many transfers are known to be ordered. If a succession's keys are known to be
 * retired, it also returns what remains valid of their word.
 */
export type Retirement = (succession: Succession) => { last?: Legacy; ordered: number };

/** Reports whether a succession leads to the keys of a mandate, or on from those. */
export const under = (ledger: Bytes, succession: Succession, mandate?: Mandate): boolean =>
  !mandate || equal(successionDigest(ledger, succession.slice(0, mandate.transfers)), mandate.digest);

/** Retired keys can make up a succession of any length, so one that is heeded counts only if it goes on from the committee's mandate. */
export const retirementBy =
  (ledger: Bytes, committees: Mandate | undefined, heeded: Succession = []): Retirement =>
  (succession) => {
    const mandate = under(ledger, heeded, committees) ? mandateOf(ledger, heeded) : committees;
    return { last: under(ledger, succession, mandate) ? undefined : mandate, ordered: mandate?.transfers ?? 0 };
  };
