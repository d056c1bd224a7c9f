// Genesis, the document that a ledger is founded with (docs/spec/ledger.md).

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { encodeBox, MAX_AUDIT_KEYS, MAX_BOXES } from "./audit.js";
import { parseKey, soundSigningKey, threshold, validSeats, verify } from "./group.js";
import { binary, digits, integer, listOf, object, omitted, parseStrictly, type Shape, string } from "./json.js";
import { type Bytes, checking, ensure, equal, H, hex, join, list, SealedError, text, u32, u64, unhex, utf8 } from "./wire.js";

/** A gateway, as genesis or the roster lists it. */
export interface Listing {
  name: string;
  /** host:port */
  address: string;
  /** In hexadecimal. */
  key: string;
}

export const MAX_GATEWAYS = 1024;
export const MAX_TEXT_BYTES = 255;
const MAX_GRANTS = 1024;
const MAX_POOL = 256;
export const MAX_AUTHORITY_KEYS = 32;
const MAX_ROUND_SECONDS = 366 * 24 * 3600;
const HOST_PORT = /^(\[[^[\]]*\]|[^:[\]]*):[^:[\]]*$/;
const PLAIN_NAME = /^[a-z0-9][a-z0-9._-]{0,63}$/;
const EXTENSION = 0xffffffff;

const key = digits(32);
export const listingFields = { name: string, address: string, key };
export const listingShape: Shape<Listing> = object(listingFields);
export const encodeListing = (g: Listing) => join(text(g.name), text(g.address), unhex(g.key));

const predecessorShape = object({ ledger: key, roster: key, ended_ms: integer });

const genesisShape = object({
  id: key,
  version: integer,
  name: string,
  round_seconds: integer,
  authority: object({ threshold: integer, keys: listOf(key) }),
  pools: listOf(listOf(object({ name: string, operator: string, address: string, key, operator_key: key }))),
  gateways: listOf(listingShape),
  grants: listOf(object({ key, from: integer, to: integer })),
  sites: omitted(listOf(object({ key, site: string })), []),
  audit_keys: omitted(listOf(key), []),
  boxes: omitted(listOf(object({ audit_key: key, grantee: key, sealed: key })), []),
  predecessor: (value: unknown) => (value === undefined ? undefined : predecessorShape(value)),
  founding_keys: listOf(listOf(key)),
  contributors: listOf(object({ operator: string, key, commitment: binary(32) })),
  reveals: omitted(listOf(object({ value: binary(32), signature: binary(64) })), []),
});
type GenesisFile = ReturnType<typeof genesisShape>;

/** Parses a document, and gives every flaw of its form as the rejection "form". */
export function parseDocument<T>(document: string, json: string, shape: Shape<T>): T {
  try {
    return parseStrictly(json, shape);
  } catch (err) {
    throw new SealedError("bad_config", `${document}: form: it is damaged, or of another kind (${err}); get a fresh copy`);
  }
}

function rule(holds: unknown, field: string, reason: string): asserts holds {
  ensure(holds, "bad_config", `genesis: ${field}: ${reason}`);
}

export type Genesis = ReturnType<typeof parseGenesis>;

/** The version of the protocol in which a ledger begins, by the format of its genesis. */
const FOUNDING_PROTOCOL: Record<number, number> = { 3: 1, 4: 2, 5: 4 };

/** Genesis is the root of trust: whoever supplies it answers for it. */
export function parseGenesis(json: string) {
  return checking("bad_config", () => {
    const g = parseDocument("genesis", json, genesisShape);
    const keys = (hexKeys: string[]) => list(hexKeys.map((k) => unhex(k)));
    const terms = join(
      join(u32(g.version), text(g.name), u64(g.round_seconds), u32(g.authority.threshold), keys(g.authority.keys)),
      list(
        g.pools.map((pool) =>
          list(pool.map((n) => join(text(n.name), text(n.operator), text(n.address), unhex(n.key), unhex(n.operator_key)))),
        ),
      ),
      ...(g.sites.length > 0 ? [u32(EXTENSION), list(g.sites.map((s) => join(unhex(s.key), text(s.site))))] : []),
      list(g.gateways.map(encodeListing)),
      encodeAudit(g),
      list(g.grants.map((grant) => join(unhex(grant.key), u64(grant.from), u64(grant.to)))),
      ...(g.predecessor ? [u32(EXTENSION), unhex(g.predecessor.ledger), unhex(g.predecessor.roster), u64(g.predecessor.ended_ms)] : []),
      list(g.founding_keys.map(keys)),
      list(g.contributors.map((c) => join(text(c.operator), unhex(c.key), c.commitment))),
    );
    const termsId = H("genesis-terms", terms, list([]));
    const id = H("genesis", terms, list(g.reveals.map((r) => join(r.value, r.signature))));
    rule(g.id === hex(id), "id", "it is damaged, since its content does not give its ID; get a fresh copy");
    check(g, termsId);
    const seed = H("founding-seed", termsId, ...g.reveals.map((r) => r.value));
    const founders = g.pools.map((pool, seat) => {
      const ticket = bytesToNumberBE(H("founding-ticket", seed, u64(seat)).subarray(0, 8));
      const i = Number(ticket % BigInt(pool.length));
      return { identity: unhex(pool[i].key), signing: unhex(g.founding_keys[seat][i]) };
    });
    return {
      id,
      protocol: FOUNDING_PROTOCOL[g.version],
      authority: g.authority,
      founders,
      gateways: g.gateways,
      predecessor: g.predecessor,
      roundSeconds: g.round_seconds,
    };
  });
}

/** A genesis with no audit key takes no bytes for it. */
function encodeAudit({ audit_keys, boxes }: GenesisFile): Bytes {
  if (audit_keys.length === 0) return new Uint8Array();
  const encoded = boxes.map((box) => encodeBox({ auditKey: unhex(box.audit_key), grantee: unhex(box.grantee), sealed: unhex(box.sealed) }));
  return join(u32(EXTENSION), list(audit_keys.map((k) => unhex(k))), list(encoded));
}

function checkAudit(g: GenesisFile) {
  rule(g.audit_keys.length <= MAX_AUDIT_KEYS, "audit_keys", "there are too many");
  g.audit_keys.forEach((k, i) => rule(parseKey(unhex(k)), `audit_keys[${i}]`, "is unusable"));
  const due = new Set(g.audit_keys.flatMap((k) => g.grants.map((grant) => k + grant.key)));
  const fit = g.boxes.length <= MAX_BOXES && g.boxes.map((box) => box.audit_key + box.grantee).join() === [...due].join();
  rule(fit, "boxes", "there must be one for each audit key and each grant's key");
}

const fits = (s: string) => s !== "" && utf8(s).length <= MAX_TEXT_BYTES;

/** Adds a value to a set, and returns whether it is new there. */
export const claim = (taken: Set<string>, value: string) => taken.size < taken.add(value).size;

/** Reports whether enough distinct keys of the authority, and no others, signed a digest. */
export function endorsedBy(authority: GenesisFile["authority"], digest: Bytes, endorsements: { key: string; signature: Bytes }[]): boolean {
  const signed = new Set<string>();
  const valid = endorsements.every(
    (e) => authority.keys.includes(e.key) && claim(signed, e.key) && verify(unhex(e.key), digest, e.signature),
  );
  return valid && signed.size >= authority.threshold;
}

const fitsKeys = ({ threshold, keys }: GenesisFile["authority"]) =>
  1 <= threshold && threshold <= keys.length && keys.length <= MAX_AUTHORITY_KEYS;
const usable = (k: string, i: number, keys: string[]) => soundSigningKey(unhex(k)) && keys.indexOf(k) === i;
export const soundAuthority = (authority: GenesisFile["authority"]) => fitsKeys(authority) && authority.keys.every(usable);

/** Makes the checks of the Go package genesis, in the same order. */
function check(g: GenesisFile, termsId: Bytes) {
  rule(g.version in FOUNDING_PROTOCOL, "version", `is ${g.version}, but this build reads 3 to 5; use a matching build`);
  rule(g.sites.length === 0 || g.version >= 5, "sites", `a genesis of version ${g.version} has none`);
  rule(fits(g.name), "name", "is empty or too long");
  rule(1 <= g.round_seconds && g.round_seconds <= MAX_ROUND_SECONDS, "round_seconds", "is not from a second to a year");
  rule(g.audit_keys.length === 0 || g.version >= 5, "audit_keys", "a genesis of this version has none");
  rule(fitsKeys(g.authority), "authority", "the threshold does not fit the keys");
  g.authority.keys.forEach((k, i, keys) => rule(usable(k, i, keys), `authority.keys[${i}]`, "is unusable or listed twice"));

  rule(validSeats(g.pools.length), "pools", "there must be 4 to 64");
  rule(g.gateways.length <= MAX_GATEWAYS && g.grants.length <= MAX_GRANTS, "gateways, grants", "there are too many");
  const taken = new Set<string>();
  const checkKey = (k: string, field: string) => rule(soundSigningKey(unhex(k)) && claim(taken, k), field, "is taken or unusable");
  const checkListing = (l: Listing, field: string) => {
    rule(fits(l.name) && claim(taken, `name ${l.name}`), `${field}.name`, "is empty, too long or taken");
    const usable = fits(l.address) && HOST_PORT.test(l.address);
    rule(usable && claim(taken, `address ${l.address}`), `${field}.address`, "is taken or not host:port");
    checkKey(l.key, `${field}.key`);
  };
  g.pools.forEach((pool, seat) => {
    rule(1 <= pool.length && pool.length <= MAX_POOL, `pools[${seat}]`, `must have 1 to ${MAX_POOL} nodes`);
    pool.forEach((node, i) => {
      rule(fits(node.operator), `pools[${seat}][${i}].operator`, "is empty or too long");
      rule(soundSigningKey(unhex(node.operator_key)), `pools[${seat}][${i}].operator_key`, "is unusable");
      checkListing(node, `pools[${seat}][${i}]`);
    });
  });
  for (const operator of new Set(g.pools.flat().map((node) => node.operator))) {
    const seats = g.pools.filter((pool) => pool.some((node) => node.operator === operator)).length;
    rule(seats < threshold(g.pools.length), "pools", "one operator could hold a third of the seats");
  }
  g.gateways.forEach((gateway, i) => checkListing(gateway, `gateways[${i}]`));
  g.sites.forEach((s, i) => {
    rule(taken.has(s.key) && (i === 0 || g.sites[i - 1].key < s.key), `sites[${i}].key`, "is repeated, out of order or not listed");
    rule(PLAIN_NAME.test(s.site), `sites[${i}].site`, "is not a plain name");
  });
  g.grants.forEach((grant, i) => {
    rule(parseKey(unhex(grant.key)), `grants[${i}].key`, "is unusable");
    rule(grant.to === 0 || grant.to >= grant.from, `grants[${i}].to`, "lies before from");
  });
  checkAudit(g);
  rule(!g.predecessor || g.version >= 5, "predecessor", "a genesis of this version has none");
  rule(g.predecessor?.ended_ms !== 0, "predecessor", "ended_ms: is no time");

  const layout = (lists: unknown[][]) => lists.map((l) => l.length).join();
  rule(layout(g.founding_keys) === layout(g.pools), "founding_keys", "there must be one for each node");
  g.founding_keys.forEach((pool, seat) => pool.forEach((k, i) => checkKey(k, `founding_keys[${seat}][${i}]`)));

  rule(1 <= g.contributors.length && g.contributors.length <= 64 * MAX_POOL, "contributors", "there are none, or too many");
  g.contributors.forEach((c, i) => {
    const usable = fits(c.operator) && claim(taken, `operator ${c.operator}`) && soundSigningKey(unhex(c.key));
    rule(usable, `contributors[${i}]`, "its name is empty, too long or repeated, or its key is unusable");
  });
  rule(g.reveals.length === g.contributors.length, "reveals", "there must be one for each contributor");
  g.reveals.forEach(({ value, signature }, i) => {
    const [contributor, commitment] = [unhex(g.contributors[i].key), g.contributors[i].commitment];
    const opens = equal(H("founding-commitment", contributor, value), commitment) && verify(contributor, termsId, signature);
    rule(opens, `reveals[${i}]`, "was not revealed for these terms");
  });
}
