// Verifying, opening and judging the trades that an office pushes (docs/spec/office.md#proofs).

import { auditKeyAt } from "./audit.js";
import type { Chain } from "./chain.js";
import type { Deadline } from "./deadline.js";
import type { Pushed } from "./frames.js";
import { parseKey, times } from "./group.js";
import { type Access, type Keys, Role } from "./keys.js";
import type { Proofs } from "./proofs.js";
import type { Reader } from "./reading.js";
import type { RosterView } from "./rosterview.js";
import { open, vaultOf, xor } from "./share.js";
import { judge, type Judged, type Verdict } from "./verdict.js";
import { parseAnyProof, readPushedProof, type Receipt } from "./verifier.js";
import { type Bytes, checking, ensure, H4, type SealedError, u8, unhex } from "./wire.js";

/** What a trade of an inbox is. */
export type Contents =
  | (Verdict & { body: Bytes })
  /** None of the member's keys opens it. It may be for a key that the member has lost, or a thief of one has made it. */
  | { kind: "unreadable" }
  /** It is lost, so whether it is a debt is unknown. */
  | { kind: "written_off" };

/** The parts of proofs that hold until an office sends others. */
export type Shared = Partial<Record<"block" | "batch", Bytes>>;

/** Its methods throw bad_inbox if the office has sent something false. */
export class PushReader {
  /** The first of the keys is the present one. */
  constructor(
    readonly chain: Chain,
    private readonly keys: Keys[],
    private readonly proofs: Proofs,
    private readonly rosters: RosterView,
    private readonly reader: Reader,
  ) {}

  /** Opens a record by its proof. */
  async open(record: Pushed, shared: Shared, rest: Deadline): Promise<Contents> {
    const { block, batch } = shared;
    ensure(block && batch, "bad_inbox", "the office has sent a trade before the rest of its proof");
    const { proof, advice, ciphertext } = checking("bad_inbox", () => readPushedProof(block, batch, record.proof));
    const { verifier } = this.proofs;
    const { header, commitment } = proof;
    const committee = this.chain.of(header.epoch);
    const receipt = checking("bad_inbox", () => verifier.receipt(proof, committee));
    ensureSame(receipt, record);

    const access = this.keys.map((keys) => keys.access(commitment)).find(({ role }) => role !== Role.Auditor);
    if (!access) return this.#unreadable(record, commitment.keyed);
    this.chain.bore();
    if (access.role === Role.Author && !commitment.keyed) return this.rebuild(record, rest); // the first form has no advice for its author
    const vault = vaultOf(committee.vault[0], auditKeyAt(committee.auditEras, header.epoch));
    const point = xor(advice[access.role], advicePad(access, commitment.R, record.id));
    const trade = checking("bad_inbox", () => open(verifier.scope(header.epoch), vault, commitment, point, ciphertext, access)?.trade);
    ensure(trade, "bad_inbox", `what the office has sent does not open the trade at position ${record.position}`);
    return this.#judge({ ...trade, receipt, roster: header.roster }, record, rest);
  }

  /** Reads a record's trade through a gateway. */
  async rebuild(record: Pushed, rest: Deadline): Promise<Contents> {
    const saved = await this.reader.read(record.id, rest()).catch((err: SealedError) => {
      ensure(!["unknown_id", "malformed_trade"].includes(err.code), "bad_inbox", notOwn(record));
      return err.code === "written_off" || err.code === "not_authorized" ? err.code : Promise.reject(err);
    });
    if (typeof saved !== "string") {
      ensureSame(saved.receipt, record);
      return this.#judge(saved, record, rest);
    }
    const receipt = await this.reader.lookup(record.id, this.proofs.verifier.committees.pinnedEpoch, rest());
    ensureSame(receipt, record);
    return saved === "written_off" ? { kind: saved } : this.#unreadable(record, parseAnyProof(receipt.proof).commitment.keyed);
  }

  async #judge(saved: Judged, record: Pushed, rest: Deadline): Promise<Contents> {
    const roster = await this.rosters.covering(saved.roster, rest);
    const own = roster.nameOf(this.keys[0].address.sign) ?? this.rosters.roster?.nameOf(this.keys[0].address.sign);
    ensure(own && [roster.nameOf(saved.author), roster.ownerOf(saved.to)].includes(own), "bad_inbox", notOwn(record));
    return { ...judge(saved, roster), body: saved.body };
  }

  /** In the keyed form, a member that has only ever had one key can open each of its trades, unless that key is stolen. */
  #unreadable(record: Pushed, keyed: boolean): Contents {
    const { roster } = this.rosters;
    const cards = roster?.cardsOf(roster.nameOf(this.keys[0].address.sign) ?? "") ?? [];
    ensure(
      !keyed || cards.length > 1,
      "bad_inbox",
      `${notOwn(record)}; if every office says so, this member's key is stolen, so replace it`,
    );
    return { kind: "unreadable" };
  }
}

const advicePad = ({ role, secret }: Access, R: Bytes, id: string) =>
  H4("trade-advice", u8(role), times(secret, parseKey(R)!), R, unhex(id));

const notOwn = ({ id, position }: Pushed) => `the office lists ${id} at position ${position}, which is no trade that this member can open`;

function ensureSame({ position, id, time }: Receipt, record: Pushed) {
  const same = position === record.position && id === record.id && time.getTime() === record.timeMs;
  ensure(same, "bad_inbox", `the office's proof for position ${record.position} is of another trade`);
}
