// Puts a roster together from the pieces of its log (docs/spec/members.md).

import { type Head, PIECE_BYTES, pieceHash } from "./log.js";
import { Roster } from "./roster.js";
import { type Bytes, decode, ensure, equal, list, pathRoot, range } from "./wire.js";

/** One piece of an assembly. */
export interface Piece {
  readonly of: Assembly;
  readonly index: number;
  data?: Bytes;
}

/**
 * Collects the pieces of one head's log. It presumes that the log begins as that of the roster at hand does.
 * That may be a roster which was never ordered. The root shows it, and more is then fetched.
 */
export class Assembly {
  readonly #pieces: Piece[];
  /** How many of the first pieces are presumed to be those of the base. */
  #shared: number;

  constructor(
    readonly head: Head,
    private readonly base?: Roster,
  ) {
    this.#pieces = range(Math.ceil(head.size / PIECE_BYTES)).map((index) => ({ of: this, index }));
    this.#shared = Math.min(base?.sum.full.length ?? 0, Math.max(this.#pieces.length - 1, 0));
  }

  *missing(): Iterable<Piece> {
    for (let i = this.#shared; i < this.#pieces.length; i++) if (!this.#pieces[i].data) yield this.#pieces[i];
  }

  /** Verifies and keeps the answer to a request for a piece, or throws. */
  add(piece: Piece, answer: Bytes) {
    const [data, path] = decode(answer, (d) => [d.bytes(PIECE_BYTES), d.path()] as const);
    const whole = data.length === Math.min(this.head.size - piece.index * PIECE_BYTES, PIECE_BYTES);
    const root = pathRoot(pieceHash(data), path, piece.index, this.#pieces.length);
    ensure(whole && equal(root, this.head.root), "malformed", "the piece is not one of the roster");
    piece.data = data.slice();
  }

  /** Returns the verified roster, unless pieces are missing. It throws if the head is of no valid roster. */
  roster(): Roster | undefined {
    for (const _ of this.missing()) return;
    const { head, base } = this;
    const joined = (parts: Bytes[]) => list(parts).subarray(4);
    const fetched = joined(this.#pieces.slice(this.#shared).map((piece) => piece.data!));
    const goesOn = base && this.#shared === base.sum.full.length && equal(fetched.subarray(0, base.sum.tail.length), base.sum.tail);
    const roster = goesOn
      ? Roster.extended(base, head, fetched.subarray(base.sum.tail.length))
      : Roster.extended(undefined, head, base ? joined([base.log().subarray(0, this.#shared * PIECE_BYTES), fetched]) : fetched);
    if (roster) return roster;
    ensure(base && this.#shared > 0, "malformed", "the log is not that of the roster's head");
    this.#shared = Math.max(2 * this.#shared - base.sum.full.length - 1, 0); // two logs part near their ends
    return this.roster();
  }
}
