// Asking one gateway for a proof, and verifying it. Nothing here chooses a gateway or retries.

import type { RetryBudget } from "./budget.js";
import { Clock } from "./clock.js";
import { type Committee, type Header, KEYED_VERSION } from "./committees.js";
import { confirm } from "./confirm.js";
import type { Service } from "./gateway.js";
import { Walker } from "./handovers.js";
import type { Source } from "./ladder.js";
import { Lease, moment } from "./lease.js";
import { Hints } from "./notice.js";
import { LastBlock } from "./showing.js";
import { AGAIN } from "./standing.js";
import {
  namesRegistry,
  parseAbsence,
  parseBlockEnds,
  parseProof,
  parseRegistryProof,
  parseSealedHeader,
  parseTip,
  type Receipt,
  type RegistryProof,
  type SealedHeader,
  type Verifier,
} from "./verifier.js";
import { type Bytes, ensure, SealedError, unhex } from "./wire.js";

export const headerOf = (receipt: Receipt): Header => parseProof(receipt.proof).header;

/** Fetches proofs, with the committees that it takes to verify them. */
export class Proofs {
  readonly clock = new Clock();
  readonly hints: Hints;
  readonly lease: Lease;
  readonly lastBlock = new LastBlock();
  readonly #walker: Walker;
  readonly #fetching = new Map<string, Promise<unknown>>();
  #newest?: Header;

  constructor(
    readonly verifier: Verifier,
    services: (signal: AbortSignal) => Service[],
    retries: RetryBudget,
    onCheckpoint?: (checkpoint: Bytes) => void,
  ) {
    this.#walker = new Walker(verifier.committees, services, retries, onCheckpoint);
    this.lease = new Lease(verifier.roundSeconds);
    this.hints = new Hints(verifier.committees, retries);
  }

  /** The newest header that is verified, and confirmed if it had to be. */
  get newest(): Header | undefined {
    return this.#newest;
  }

  /** Whether the latest known committee takes trades of the keyed form. */
  get takesKeyed(): boolean {
    return (this.verifier.latest.summary?.version ?? 0) >= KEYED_VERSION;
  }

  /** The epoch counts first, since the stolen keys of an old one can seal any height. */
  #note(header: Header) {
    const later = this.#newest ? header.epoch - this.#newest.epoch || header.height - this.#newest.height : 1;
    if (later > 0) this.#newest = header;
    this.clock.saw(header.timeMs);
  }

  /** Returns the header of the last block, which a quorum of dealers vouches for during the call. */
  async tip(service: Service, wantedMs: number): Promise<Header> {
    const began = moment();
    const challenge = crypto.getRandomValues(new Uint8Array(32));
    const response = await service
      .tip({ challenge, hintedEpoch: BigInt(this.hints.epoch), wantedTimeMs: BigInt(wantedMs) })
      .catch((err) => {
        throw err.code === "unconfirmed" ? new SealedError("unavailable", "no quorum of dealers says which roster is in force") : err;
      });
    if (response.completion.length > 0) await this.complete(service, response.completion);
    const proof = parseTip(response.proof);
    if (proof.epoch >= this.verifier.committees.pinnedEpoch) await this.committee(service, proof.epoch);
    await this.committee(service, proof.header.epoch);
    service.checkTime();
    this.verifier.tip(proof, challenge);
    if (!this.verifier.committees.sawClosing(proof.header)) await this.confirm(service, proof.header, proof.epoch);
    if (this.#newest && this.#newest.epoch < proof.epoch) this.#newest = undefined; // stolen keys of that epoch may have sealed it
    this.#note(proof.header);
    this.lease.renew(began);
    return proof.header;
  }

  /** Verifies a header with its seal, as a gateway sends it to show a later roster. */
  async sealedHeader(service: Service, encoded: Bytes): Promise<Header> {
    return this.#sealed(service, parseSealedHeader(encoded), this.verifier.committees.pinnedEpoch);
  }

  async headerAt(service: Service, height: number): Promise<Header> {
    const since = this.verifier.committees.pinnedEpoch;
    const { blocks } = await service.blocks({ from: { case: "height", value: BigInt(height) }, limit: 1, maxBytes: 1 });
    ensure(blocks.length > 0, "unavailable", `the gateway did not send block ${height}`);
    const sealed = parseBlockEnds(blocks[0].block);
    ensure(sealed.header.height === height, "bad_block", `block ${sealed.header.height} came in place of block ${height}`);
    return this.#sealed(service, sealed, since);
  }

  async #sealed(service: Service, sealed: SealedHeader, since: number): Promise<Header> {
    await this.committee(service, sealed.header.epoch);
    service.checkTime();
    const header = this.verifier.sealed(sealed);
    await this.confirm(service, header, since);
    return header;
  }

  /** Looks a trade up for a caller that will give up its draft, and so is as wary of an old receipt as a save is. */
  async confirmedAt(service: Service, id: string): Promise<Receipt | undefined> {
    const { epoch } = this.verifier.latest;
    const receipt = await this.lookupAt(service, id);
    if (receipt) await this.confirm(service, headerOf(receipt), epoch);
    return receipt;
  }

  /** Returns the receipt of a saved trade in place of an outage's error, since a look-up needs no quorum. */
  async savedDespite(err: unknown, service: Service, id: string): Promise<Receipt> {
    const outage = err instanceof SealedError && err.code === "unavailable";
    const receipt = outage && (await this.confirmedAt(service, id).catch(() => undefined));
    return receipt || Promise.reject(err);
  }

  /** Asks one gateway for a receipt. It returns none for a proven absence. */
  async lookupAt(service: Service, id: string): Promise<Receipt | undefined> {
    const challenge = crypto.getRandomValues(new Uint8Array(32));
    const { receipt, absence } = await service.lookup({ id: unhex(id), challenge });
    if (absence.length === 0) return this.receipt(service, id, receipt);
    const proof = parseAbsence(absence);
    if (proof.epoch >= this.verifier.committees.pinnedEpoch) await this.committee(service, proof.epoch);
    service.checkTime();
    this.verifier.absence(proof, unhex(id), challenge);
    return undefined;
  }

  /**
   * Has the sitting dealers confirm a header of an epoch before since, which is the first that the call knew to be sitting.
   * The keys of an earlier committee may have leaked, and a thief who has them can seal any block of that epoch.
   * A later committee that the pin has passed over may be forged with old shares of the chain key.
   */
  async confirm(service: Service, header: Header, since: number) {
    if (header.epoch >= since && this.verifier.committees.followed(header.epoch)) return this.#note(header);
    const { epoch } = this.verifier.latest;
    const source = this.dealers(service);
    try {
      await confirm(this.verifier, source, header);
    } catch (err) {
      await this.follow(service).catch(() => {}); // err says more
      throw this.verifier.latest.epoch > epoch ? AGAIN : err;
    }
    this.#note(header);
  }

  /** Reports whether a gateway proves that a position is written off. Any failure is a no. */
  writtenOff(service: Service, position: number): Promise<boolean> {
    return service
      .registry({})
      .then(async (response) => {
        const proof = parseRegistryProof(response.proof);
        await this.committee(service, proof.header.epoch);
        if (!this.verifier.writtenOff(proof, position)) return false;
        const { latest, committees } = this.verifier;
        if (!committees.sawClosing(proof.header)) await this.confirm(service, proof.header, latest.epoch);
        return true;
      })
      .catch(() => false);
  }

  /** Returns the registry as of a tip that a quorum of dealers vouches for during the call. */
  async currentRegistry(service: Service): Promise<RegistryProof["record"]> {
    const tip = await this.tip(service, 0);
    const proof = parseRegistryProof((await service.registry({ height: BigInt(tip.height) })).proof);
    if (namesRegistry(tip, proof.record)) return proof.record;
    ensure(proof.header.height > tip.height, "unavailable", `the registry on offer is not that of block ${tip.height} or a later one`);
    await this.committee(service, proof.header.epoch);
    this.verifier.registry(proof);
    if (!this.verifier.committees.sawClosing(proof.header)) await this.confirm(service, proof.header, this.verifier.committees.pinnedEpoch);
    return proof.record;
  }

  /** Learns the committee that the hint stood for, unless another call has. */
  async complete(service: Service, completion: Bytes) {
    try {
      const proven = this.hints.complete(completion);
      if (proven) await this.advance(service, proven);
    } catch {
      // The hint or the completion was false, so the caller fetches the whole committee.
    }
  }

  /** Learns a later committee, if its proof holds. Otherwise the caller fetches one. */
  async advance(service: Service, proven: Bytes) {
    await this.#walker.learn(service, () => this.verifier.committees.advance(proven)).catch(() => {});
  }

  /** Learns the latest committee that a gateway knows, which must not be older than the pin. */
  async follow(service: Service) {
    const known = this.verifier.latest.epoch;
    await this.#inTurn(service, 0, async () => {
      if (this.verifier.latest.epoch > known) return;
      const { committee } = await service.committee({ knownEpoch: BigInt(known) });
      if (committee.length > 0) await this.#walker.learn(service, () => this.verifier.committees.advance(committee));
    });
  }

  /**
   * Runs a fetch once the one that is under way for the same gateway and epoch has ended, so that calls which need
   * a committee at the same time download it once. They cannot share one fetch, because it ends with its caller's signal.
   */
  async #inTurn<T>(service: Service, epoch: number, fetch: () => Promise<T>): Promise<T> {
    const key = `${epoch} ${service.gateway}`;
    const earlier = this.#fetching.get(key);
    if (earlier) return earlier.then(fetch, fetch);
    const fetched = fetch().finally(() => this.#fetching.delete(key));
    this.#fetching.set(key, fetched);
    return fetched;
  }

  /** Returns the committee of an epoch, from a gateway unless it is known. */
  async committee(service: Service, epoch: number): Promise<Committee> {
    const find = () => this.verifier.committees.find(epoch);
    return find() ?? this.#inTurn(service, epoch, async () => find() ?? this.#fetchCommittee(service, epoch));
  }

  async #fetchCommittee(service: Service, epoch: number): Promise<Committee> {
    const { committee } = await service.committee({ epoch: BigInt(epoch) });
    const learned = await this.#walker.learn(service, () => this.verifier.committees.learn(committee));
    ensure(learned.epoch === epoch, "bad_committee", `the committee of epoch ${learned.epoch} came in place of that of epoch ${epoch}`);
    return learned;
  }

  async receipt(service: Service, id: string, encoded: Bytes): Promise<Receipt> {
    const proof = parseProof(encoded);
    const committee = await this.committee(service, proof.header.epoch);
    service.checkTime();
    const receipt = this.verifier.receipt(proof, committee);
    ensure(receipt.id === id, "bad_receipt", "the receipt is for another trade");
    this.lastBlock.note(id, proof);
    return receipt;
  }

  /** Returns a gateway as a way to the dealers. */
  dealers(service: Service): Source {
    return {
      committee: (epoch) => this.committee(service, epoch),
      async ask(query, want, seats) {
        const avoid = seats.reduce((rest, seat) => rest ^ (1n << BigInt(seat)), 2n ** 64n - 1n);
        const { answers } = await service.read({ query, want, avoid });
        return new Map(answers.map(({ seat, answer }) => [seat, answer]));
      },
      async manifest(height, entry) {
        const { blocks } = await service.blocks({ from: { case: "height", value: BigInt(height) }, limit: 1 });
        const manifest = blocks[0]?.manifests[entry];
        ensure(manifest, "unavailable", `the gateway did not send block ${height}`);
        return manifest;
      },
    };
  }
}
