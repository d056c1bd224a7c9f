// The committees whose trades a watch has been sent (docs/spec/office.md#proofs).

import type { Calls } from "./calls.js";
import { claimedEpoch, claimedOutgoing, type Committee, Committees, readHeader } from "./committees.js";
import type { Deadline } from "./deadline.js";
import type { Genesis } from "./genesis.js";
import type { Headers } from "./headers.js";
import type { Proofs } from "./proofs.js";
import type { Summary } from "./summary.js";
import { type Bytes, checking, decode, ensure, equal, hex, SealedError } from "./wire.js";

/** Bounds the confirmations that bring no trade, or an office could have all its watchers flood the gateways. */
const MAX_FRUITLESS = 3;

const same = (a?: Summary, b?: Summary): boolean => !!a && !!b && equal(a.encoded, b.encoded);

/**
 * A watch follows handovers by the seals that its office sends, because a call to a gateway at the moment of a trade would show
 * whose trade that is. The chain never moves the member's pin, so stolen keys of an old epoch cannot lead it to save with a false
 * committee. The methods throw bad_inbox if the office has sent something false.
 */
export class Chain {
  /** The committee of the trades that come next. */
  #current?: Committee;
  /** The summaries of those that dealers have confirmed, and how many of the latest have yet to bring a trade. */
  readonly #confirmed = new Set<string>();
  #fruitless = 0;
  #owesTrade = false;

  constructor(
    private readonly genesis: Genesis,
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly headers: Headers,
    /** The latest committee to which the chain has led. */
    public trusted?: Summary,
  ) {}

  /** Begins a connection, and returns the epoch to name in it. With no trusted committee, the member's latest will do if no later trade is older. */
  open(after: number): number {
    const { summary, namedBy } = this.proofs.verifier.latest;
    const closing = namedBy && decode(namedBy, readHeader);
    if (closing && closing.first + closing.trades - 1 <= after) this.trusted ??= summary;
    this.#current = undefined;
    return this.trusted?.epoch ?? 0;
  }

  /** Follows one handover. If that fails the chain trusts none, so that one office's forgery does not shut out the others. */
  step(data: Bytes) {
    const from = this.trusted;
    this.trusted = undefined;
    ensure(from, "bad_inbox", "the office has sent a handover before any committee");
    this.trusted = checking("bad_inbox", () => this.proofs.verifier.committees.after(from, data));
  }

  /** Takes the committee of the trades that come next. It makes no call if that is the trusted one, the next, or one that the member has followed. */
  async take(data: Bytes, rest: Deadline) {
    [this.#current, this.#owesTrade] = [undefined, false];
    const epoch = checking("bad_inbox", () => claimedEpoch(data));
    const committee = this.#followed(epoch) ?? checking("bad_inbox", () => new Committees(this.genesis).resume(data));
    const follows = same(committee.summary, this.trusted) || same(claimedOutgoing(committee.encoded!), this.trusted);
    const namedByFounders = epoch === 1;
    if (!follows && !namedByFounders && !this.#followed(epoch)) await this.#confirm(committee, rest);
    if (epoch >= (this.trusted?.epoch ?? 0)) this.trusted = committee.summary;
    this.#current = committee;
  }

  /** Returns the committee for a trade's proof. */
  of(epoch: number): Committee {
    ensure(this.#current, "bad_inbox", "the office has sent a trade before its committee");
    ensure(this.#current.epoch === epoch, "bad_inbox", "the office sends a block with another epoch's committee");
    return this.#current;
  }

  /** Notes that the committee has brought a trade of the member's. */
  bore() {
    if (this.#owesTrade) [this.#fruitless, this.#owesTrade] = [this.#fruitless - 1, false];
  }

  #followed(epoch: number): Committee | undefined {
    const { committees } = this.proofs.verifier;
    return epoch > 0 && committees.followed(epoch) ? committees.find(epoch) : undefined;
  }

  /** Such a committee rests on the chain key, whose old shares may have leaked. So the sitting dealers confirm the block that named it. */
  async #confirm({ epoch, summary, namedBy }: Committee, rest: Deadline) {
    if (this.#confirmed.has(hex(summary!.encoded))) return;
    if (this.#fruitless === MAX_FRUITLESS) {
      this.#fruitless = 0; // the watch backs off before it connects again
      throw new SealedError("unavailable", "the office keeps sending old committees that bring the member no trade");
    }
    if (epoch > this.proofs.verifier.committees.pinnedEpoch) await this.headers.prove(rest); // which moves the pin
    await this.calls.run("reading", rest(), (service) => this.proofs.confirm(service, decode(namedBy!, readHeader), Infinity));
    this.#confirmed.add(hex(summary!.encoded));
    [this.#fruitless, this.#owesTrade] = [this.#fruitless + 1, true];
  }
}
