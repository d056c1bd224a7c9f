// A trade's public part, and the sizes that follow from it. The names are those of docs/spec/sharing.md.
//
// A trade has one of two forms. Epochs of version 4 take only the keyed form, whose ID comes from a one-time key.
// Earlier epochs took the first form, which this client reads and never makes.

import { threshold } from "./group.js";
import { type Bytes, type Decoder, H, H4, join, u32, u64, u8 } from "./wire.js";

const CAPACITIES = [256, 512, 1024, 2048, 3072, 4096, 6144, 8192, 12288, 16384, 24576, 32768, 49152, 65536];
export const MAX_BODY = CAPACITIES.at(-1)!;
/** What a ciphertext has besides its body. */
const OVERHEAD = { first: 224, keyed: 368 };
export const SERIAL_BYTES = 16;

/** What the shares and batches of an epoch are bound to. */
export interface Scope {
  ledger: Bytes;
  epoch: number;
  seats: number;
}

/** What all trades of a batch have in common. */
export interface Form {
  keyed: boolean;
  /** The number of the roster under which they count. It is 0 in the first form, whose trades count under any. */
  roster: number;
}

export const FIRST_FORM: Form = { keyed: false, roster: 0 };

/** The part of a commitment that is the same in every split of a draft. */
export interface Front {
  birth: number;
  sizeClass: number;
  R: Bytes;
  /** The author's and the counterparty's. */
  tags: Bytes[];
  /** The end of the ID. Only the keyed form has it. */
  serial?: Bytes;
}

export interface Commitment extends Front, Form {
  binding: Bytes;
}

/** It is -1 for a body that is empty or too large. */
export const classOf = (body: Bytes) => (body.length ? CAPACITIES.findIndex((capacity) => body.length <= capacity) : -1);

/** NaN for a class that does not exist. */
export const pieceSize = ({ keyed }: Pick<Form, "keyed">, sizeClass: number, n: number) =>
  8 * Math.ceil((CAPACITIES[sizeClass] + (keyed ? OVERHEAD.keyed : OVERHEAD.first)) / (8 * threshold(n)));

export const ciphertextSize = (form: Pick<Form, "keyed">, sizeClass: number, n: number) => threshold(n) * pieceSize(form, sizeClass, n);

export const readFront = (d: Decoder, keyed: boolean): Front => ({
  birth: d.u32(),
  sizeClass: d.u8(),
  R: d.hash(),
  tags: [d.fixed(16), d.fixed(16)],
  serial: keyed ? d.fixed(SERIAL_BYTES) : undefined,
});

/** The form is not among a commitment's bytes. It comes from the batch or the split that holds it. */
export const readCommitment = (d: Decoder, { keyed, roster }: Form): Commitment => ({
  ...readFront(d, keyed),
  binding: d.hash(),
  keyed,
  roster,
});

export const frontBytes = (m: Front) => join(u32(m.birth), u8(m.sizeClass), m.R, ...m.tags, m.serial ?? new Uint8Array());
export const commitmentBytes = (m: Commitment) => join(frontBytes(m), m.binding);
export const tradeId = (m: Front) => join(u32(m.birth), m.serial ?? H("trade-id", m.R).subarray(0, SERIAL_BYTES));

export const commitmentDigest = ({ ledger, epoch }: Scope, m: Commitment) =>
  m.keyed
    ? H4("commitment", ledger, u64(epoch), u64(m.roster), commitmentBytes(m))
    : H("commitment", ledger, u64(epoch), commitmentBytes(m));
