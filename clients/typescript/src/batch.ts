// What a reader checks of a batch: its certificate, manifest, runs and columns (docs/spec/batches.md).

import { commitmentDigest, FIRST_FORM, type Form, pieceSize, readCommitment, type Scope } from "./commitment.js";
import { encodeRows, fingerprint, FINGERPRINT_SIZE } from "./erasure.js";
import { quorum, threshold, validSeats, verify } from "./group.js";
import { type Bytes, decode, type Decoder, ensure, equal, H, H4, join, pathRoot, range, treeRoot, u32, u64, u8 } from "./wire.js";

const MAX_TRADES = 1024;
const RUN_LENGTH = 8;

export const has = (bitmap: Bytes, j: number) => ((bitmap[j >> 3] >> (j & 7)) & 1) === 1;

export function readBitmap(d: Decoder): Bytes {
  const bitmap = d.bytes(MAX_TRADES / 8);
  ensure(bitmap.at(-1) !== 0, "malformed", "a bitmap ends in zero");
  return bitmap;
}

export type BatchHeader = ReturnType<typeof readBatchHeader>;

export function readBatchHeader(d: Decoder) {
  const h = d.keep(() => ({
    ...(d.extension((): Form => ({ keyed: true, roster: d.u64() })) ?? FIRST_FORM),
    epoch: d.u64(),
    gateway: d.hash(),
    nonce: d.fixed(16),
    count: d.u32(MAX_TRADES),
    manifestRoot: d.hash(),
    columnRoots: d.list(64, d.hash),
    fingerprint: d.bytes(),
    proofDigest: d.hash(),
  }));
  const n = h.columnRoots.length;
  ensure(
    validSeats(n) && h.count > 0 && h.fingerprint.length === threshold(n) * FINGERPRINT_SIZE,
    "malformed",
    "a batch header of the wrong shape",
  );
  return h;
}

/** The fields of a keyed batch's header that place a trade. A short receipt has only these, and the digest of the whole. */
export const readOutline = (d: Decoder) => ({
  keyed: true,
  roster: d.u64(),
  epoch: d.u64(),
  count: d.u32(MAX_TRADES),
  manifestRoot: d.hash(),
});

export const keyedBatchId = (ledger: Bytes, { roster, epoch, count, manifestRoot }: ReturnType<typeof readOutline>, whole: Bytes) =>
  H4("batch", ledger, u64(roster), u64(epoch), u32(count), manifestRoot, whole);

export const batchId = (ledger: Bytes, header: BatchHeader) =>
  header.keyed ? keyedBatchId(ledger, header, H4("batch-header", header.encoded)) : H("batch", ledger, header.encoded);

export const readCertificate = (d: Decoder) =>
  d.keep(() => ({
    epoch: d.u64(),
    batch: d.hash(),
    count: d.u32(MAX_TRADES),
    acks: d.list(64, () => ({ seat: d.u8(63), refused: readBitmap(d), signature: d.fixed(64) })),
  }));

export type Certificate = ReturnType<typeof readCertificate>;

export function checkCertificate(scope: Scope, signingKeys: Bytes[], header: BatchHeader, { epoch, batch, count, acks }: Certificate) {
  const step = (holds: boolean, reason: string) => ensure(holds, "bad_batch", reason);
  step(epoch === scope.epoch && header.epoch === epoch && header.columnRoots.length === scope.seats, "the batch is for another committee");
  step(count === header.count && equal(batch, batchId(scope.ledger, header)), "the batch is not the one certified");
  step(acks.length >= quorum(scope.seats), "the certificate has too few acks");
  acks.forEach(({ seat, refused, signature }, k) => {
    step(seat < scope.seats && (k === 0 || seat > acks[k - 1].seat), `the ack of seat ${seat} is out of place`);
    step(!range(8 * refused.length).some((j) => j >= count && has(refused, j)), `the ack of seat ${seat} reaches beyond the batch`);
    const signed = H("ack", scope.ledger, u64(epoch), batch, u8(seat), refused);
    step(verify(signingKeys[seat], signed, signature), `the ack of seat ${seat} has a wrong signature`);
  });
}

/** The seats that say they hold a valid share of the j-th trade. */
export const holders = (c: Certificate, j: number) => c.acks.filter((ack) => !has(ack.refused, j)).map((ack) => ack.seat);

/** Checks a manifest against a trusted header, and returns each trade's size class. */
export function checkManifest(scope: Scope, header: BatchHeader, manifest: Bytes): Bytes {
  const [sent, flat] = decode(manifest, (d) => [readBatchHeader(d).encoded, d.bytes()]);
  const commitments = decode(flat, (d) => range(header.count).map(() => readCommitment(d, header)));
  const root = treeRoot(commitments.map((m) => commitmentDigest(scope, m)));
  ensure(equal(sent, header.encoded) && equal(root, header.manifestRoot), "bad_batch", "the manifest is not that of the batch");
  return Uint8Array.from(commitments, (m) => m.sizeClass);
}

export const readRun = (d: Decoder) => ({ classes: d.bytes(RUN_LENGTH), pieces: d.bytes(), path: d.path() });

const runLeaf = (classes: Bytes, pieces: Bytes) => H("run", u8(classes.length), classes, pieces);
export const span = (header: BatchHeader, classes: Bytes) =>
  classes.reduce((size, sizeClass) => size + pieceSize(header, sizeClass, header.columnRoots.length), 0);

/** The j-th of some pieces that lie end to end. */
function pieceAt(header: BatchHeader, classes: Bytes, pieces: Bytes, j: number): Bytes {
  const start = span(header, classes.subarray(0, j));
  return pieces.subarray(start, start + span(header, classes.subarray(j, j + 1)));
}

/** A seat's piece of the j-th trade, if the run is under the seat's root. That root may itself be forged. */
export function pieceOfRun(header: BatchHeader, seat: number, j: number, { classes, pieces, path }: ReturnType<typeof readRun>): Bytes {
  const [n, run] = [header.columnRoots.length, Math.floor(j / RUN_LENGTH)];
  const root = pathRoot(runLeaf(classes, pieces), path, run, Math.ceil(header.count / RUN_LENGTH));
  const length = Math.min(RUN_LENGTH, header.count - run * RUN_LENGTH);
  ensure(seat < n && classes.length === length && equal(root, header.columnRoots[seat]), "bad_batch", "a run does not match its root");
  return pieceAt(header, classes, pieces, j % RUN_LENGTH);
}

/** A seat's piece of the j-th trade, if its column passes. All that pass lie on one codeword. */
export function pieceOfColumn(ledger: Bytes, header: BatchHeader, classes: Bytes, seat: number, j: number, column: Bytes): Bytes {
  const n = header.columnRoots.length;
  ensure(seat < n && column.length === span(header, classes), "bad_batch", "a column has the wrong shape");
  const leaves = decode(column, (d) =>
    range(Math.ceil(header.count / RUN_LENGTH))
      .map((run) => classes.subarray(run * RUN_LENGTH, (run + 1) * RUN_LENGTH))
      .map((run) => runLeaf(run, d.fixed(span(header, run)))),
  );
  ensure(equal(treeRoot(leaves), header.columnRoots[seat]), "bad_batch", "a column does not match its root");
  const seed = H("fingerprint", ledger, header.manifestRoot, join(...header.columnRoots));
  ensure(equal(fingerprint(seed, column), encodeRows(n, header.fingerprint)[seat]), "bad_batch", "a column does not match the fingerprint");
  return pieceAt(header, classes, column, j);
}
