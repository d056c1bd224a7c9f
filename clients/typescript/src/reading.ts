// Looking a trade up by its ID, and reading it.

import type { Calls } from "./calls.js";
import type { Trade } from "./draft.js";
import type { CallOptions } from "./failover.js";
import type { Gateway, Service } from "./gateway.js";
import { type Keys, Role } from "./keys.js";
import { Climb, Memory, type Road } from "./ladder.js";
import { headerOf, type Proofs } from "./proofs.js";
import type { RosterRef } from "./rosterfile.js";
import type { RosterView } from "./rosterview.js";
import { parseProof, parseRegistryProof, type Receipt } from "./verifier.js";
import { type Bytes, ensure, equal, hex, isZero, SealedError } from "./wire.js";

// How long a read waits for dealers that withhold a trade to become a quorum, or to hear of a grant.
// It waits as long for another gateway to rebuild a trade that is written off.
const CONFIRMATION_MS = 5_000;

/** A trade as it was read, with the roster that was in force at its block. */
export type SavedTrade = Trade & { receipt: Receipt; roster: RosterRef };

/** A proven registry shows that no grant carries the audit key of a trade, and that the trade is written off. */
class KeyLost extends Error {}

export class Reader {
  readonly #grantMemory = new Memory();
  /** By audit key, in hexadecimal. */
  readonly #auditSecrets = new Map<string, bigint>();

  /** The first of the keys is the present one. */
  constructor(
    private readonly keys: Keys[],
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly rosters: RosterView,
  ) {}

  /** Has the receipt confirmed if it is of an epoch before since. */
  async lookup(id: string, since: number, options?: CallOptions): Promise<Receipt> {
    ensure(/^[0-9a-f]{40}$/.test(id), "malformed", "an ID has 40 hexadecimal digits, in lower case");
    this.rosters.check();
    const receipt = await this.calls.run("listing", { ...options, about: id }, async (service) => {
      const found = await this.proofs.lookupAt(service, id);
      if (found) await this.proofs.confirm(service, headerOf(found), since);
      return found;
    });
    ensure(receipt, "unknown_id", "a quorum of dealers knows of no saved trade with this ID");
    return receipt;
  }

  /**
   * Returns the secret of an audit key from the member's box. A secret proves itself, so any registry that has
   * a good box will do. Only the registry of a proven tip shows that there is none, since a gateway can hide a decree.
   * If no grant carries the key, and the trade at the position is written off, it throws KeyLost.
   */
  async #auditSecret(service: Service, key: Bytes, position: number): Promise<bigint> {
    const [keys] = this.keys;
    let secret = this.#auditSecrets.get(hex(key));
    secret ??= keys.openBox(key, parseRegistryProof((await service.registry({})).proof).record.boxes);
    if (secret === undefined) {
      const { boxes, grants, writtenOff } = await this.proofs.currentRegistry(service);
      const { grantKey } = keys;
      const granted = grants.some((grant) => equal(grant.key, grantKey));
      ensure(granted, "unconfirmed", "some dealers have yet to hear that the member's grants are revoked");
      const carried = boxes.some((box) => equal(box.auditKey, key) && !isZero(box.sealed));
      if (!carried && writtenOff.some(({ first, last }) => first <= position && position <= last)) throw new KeyLost();
      secret = keys.openBox(key, boxes);
    }
    ensure(
      secret !== undefined,
      "no_audit_key",
      `this member's grant carries no good copy of audit key ${hex(key)}; have the authority issue the grant again with that key at hand`,
    );
    this.#auditSecrets.set(hex(key), secret);
    return secret;
  }

  async read(id: string, { road = "any", timeoutMs = 60_000, signal }: CallOptions & { road?: Road }): Promise<SavedTrade> {
    const deadline = performance.now() + timeoutMs;
    const since = this.proofs.verifier.committees.pinnedEpoch;
    const receipt = await this.lookup(id, since, { timeoutMs, signal });
    const proof = parseProof(receipt.proof);
    // If the receipt's committee turns out to have left, the receipt is unconfirmed. A second look-up gives one that is.
    const overtaken = () => since <= receipt.epoch && receipt.epoch < this.proofs.verifier.committees.pinnedEpoch;
    const accesses = this.keys.map((keys) => keys.access(proof.commitment));
    const access = accesses.find(({ role }) => role !== Role.Auditor) ?? accesses[0];
    const memory = () => (access.role === Role.Auditor ? this.#grantMemory : new Memory());
    const hopeUntil = performance.now() + CONFIRMATION_MS;
    const policy = { timeoutMs: deadline - performance.now(), signal, refusal: "unconfirmed", about: id };
    // A trade that is written off may still be recoverable, and a gateway can make any read fail.
    // So it is a gap only when it has failed at every gateway, or when the others have had their time.
    const failed = new Set<Gateway>();
    let provenAt = Infinity;
    const isGap = async (service: Service, gateway: Gateway) => {
      const { epoch } = this.proofs.verifier.latest;
      if (provenAt === Infinity && (await this.proofs.writtenOff(service, receipt.position))) provenAt = performance.now();
      if (provenAt < Infinity) await this.proofs.follow(service).catch(() => {});
      if (this.proofs.verifier.latest.epoch > epoch) return false; // it asked dealers that have left
      failed.add(gateway);
      const everywhere = this.calls.gateways.all.every((each) => failed.has(each));
      return provenAt < Infinity && (everywhere || performance.now() - provenAt > CONFIRMATION_MS);
    };
    const climb = (service: Service, gateway: Gateway) =>
      new Climb(this.proofs.verifier, memory(), this.proofs.dealers(service), proof, access, (key) =>
        this.#auditSecret(service, key, receipt.position),
      )
        .run(road)
        .catch(async (err) => {
          if (err instanceof KeyLost || (err.code === "unavailable" && (await isGap(service, gateway)))) {
            return new SealedError(
              "written_off",
              "the trade is saved, but cannot be rebuilt, and the authority has written it off as lost",
            );
          }
          throw err.code === "unconfirmed" && performance.now() < hopeUntil
            ? new SealedError(err.code, "too few dealers are sure", 250)
            : err;
        });
    const verdict = await this.calls.run("reading", policy, async (service, gateway) =>
      overtaken() ? undefined : climb(service, gateway),
    );
    if (!verdict || overtaken()) return this.read(id, { road, timeoutMs: deadline - performance.now(), signal });
    if (verdict instanceof SealedError) throw verdict;
    return { ...verdict, receipt, roster: proof.header.roster };
  }
}
