// The list of old references, which `sealed member upgrade` writes. It names the trade of each key that a member used before version 4.

import { type Bytes, checking, decode, ensure, H, hex, range, SealedError, u32, u64, equal, utf8 } from "./wire.js";

const MARK_BYTES = 12;
const ID_BYTES = 20;
/** A mark, an ID, and a State. */
const ENTRY_BYTES = MARK_BYTES + ID_BYTES + 1;

/** What is known of an entry's trade. docs/spec/old-references.md has the meanings. */
enum State {
  Binding,
  Void,
  Freed,
}

const CRC_TABLE = range(256).map((byte) => range(8).reduce((crc) => (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0), byte));
const crc32 = (data: Bytes) => ~data.reduce((crc, byte) => (crc >>> 8) ^ CRC_TABLE[(crc ^ byte) & 255], ~0) >>> 0;

/** Begins the keys that follow from an offer or a deal. Such a key never stood for two orders, and a second trade under it adds nothing. */
const OWN_KEYS = "sealed/";

const idIn = (entry: Bytes) => hex(entry.subarray(MARK_BYTES, MARK_BYTES + ID_BYTES));
const markOf = (reference: string) => hex(H("outbox-name", utf8(reference)).subarray(0, MARK_BYTES));

/** Writes a text as a string literal of Go, as earlier releases did. */
function quoted(text: string): string {
  const escape = (c: string) => {
    const [named, point] = ['\x07\b\f\n\r\t\v"\\'.indexOf(c), c.codePointAt(0)!];
    if (named >= 0) return `\\${'abfnrtv"\\'[named]}`;
    const [letter, digits] = point < 0x80 ? ["x", 2] : point < 0x10000 ? ["u", 4] : ["U", 8];
    return `\\${letter}${point.toString(16).padStart(digits, "0")}`;
  };
  return `"${text.replace(/["\\]|[^\p{L}\p{M}\p{N}\p{P}\p{S} ]/gu, escape)}"`;
}

/** Lists the ways in which files and HTTP libraries may have written a bare key, in the order in which every client tries them. */
export const spellings = (key: string): string[] =>
  [...new Set([key, key.normalize("NFD")])].flatMap((bare) =>
    ["", "\ufeff", " "].flatMap((before) =>
      ["", "\r", "\n", "\r\n", " ", " \r", "\t", "\u00a0"].flatMap((after) => [before + bare + after, before + quoted(bare) + after]),
    ),
  );

export class OldReferences {
  readonly ledger: Bytes;
  /** The name on the roster for which it was made. */
  readonly member: string;
  /** The position at which the search began. */
  readonly #from: number;
  /** The signing keys of the cards whose seeds the search lacked. */
  readonly unsearched: Bytes[];
  /** They lie end to end, in the order of their marks. */
  readonly #entries: Bytes;

  constructor(file: Bytes) {
    const content = file.subarray(0, -4);
    try {
      ensure(equal(u32(crc32(content)), file.subarray(-4)), "damaged", "its checksum is wrong");
      [, this.ledger, this.member, this.#from, this.unsearched, , this.#entries] = checking("damaged", () =>
        decode(content, (d) => {
          const head = [d.version(), d.hash(), new TextDecoder().decode(d.bytes()), d.u64(), d.list(1 << 20, d.hash)] as const;
          return [...head, d.fixed(d.u32() * ID_BYTES), d.fixed(d.u32() * ENTRY_BYTES)] as const;
        }),
      );
    } catch (err) {
      const advice = "restore it from a backup, or remove it and run `sealed member upgrade` again";
      throw new SealedError("damaged", `the list of old references is damaged (${(err as SealedError).reason}); ${advice}`);
    }
  }

  /** Returns the trade of the first spelling of a bare key that has one. One that may bind goes before any that does not. */
  find(key: string): { id: string; freed: boolean } | undefined {
    const listed = this.#entries.length === 0 ? [] : spellings(key).flatMap((spelling) => this.#entry(markOf(spelling)) ?? []);
    const entry = listed.find((each) => each[ENTRY_BYTES - 1] !== State.Void) ?? listed[0];
    return entry && { id: idIn(entry), freed: entry[ENTRY_BYTES - 1] === State.Freed && !key.startsWith(OWN_KEYS) };
  }

  /** Refuses an order under a key with no time that the list lacks, if an earlier release may have saved it all the same. */
  ensureNew(key: string, order?: { to: string; body: Bytes }) {
    if (key.startsWith(OWN_KEYS)) return;
    const advice = "if the order is new, give it a key from newKey";
    const name = order && utf8(order.to);
    const equalOrder = name && this.#entry(hex(H("old-order", u64(name.length), name, order.body).subarray(0, MARK_BYTES)));
    if (equalOrder) {
      const reason = `an earlier release saved an equal order as trade ${idIn(equalOrder)}, under a reference that may be this one`;
      throw new SealedError("lost_key", `${reason}; ${advice}`);
    }
    const mayLack = this.#from > 1 || this.#entry("00".repeat(MARK_BYTES));
    ensure(
      !mayLack,
      "lost_key",
      `an earlier release may have used this key, since the member's upgrade has not read all trades; ${advice}`,
    );
  }

  #entry(mark: string): Bytes | undefined {
    for (let [low, high] = [0, this.#entries.length / ENTRY_BYTES]; low < high;) {
      const middle = Math.floor((low + high) / 2);
      const entry = this.#entries.subarray(middle * ENTRY_BYTES, (middle + 1) * ENTRY_BYTES);
      const found = hex(entry.subarray(0, MARK_BYTES));
      if (found === mark) return entry;
      [low, high] = found < mark ? [middle + 1, high] : [low, middle];
    }
    return undefined;
  }
}
