// Audit keys, and the boxes in which grants carry their secrets (docs/spec/sharing.md).

import { type Bytes, type Decoder, ensure, isZero, join } from "./wire.js";

export const MAX_AUDIT_KEYS = 32;
export const MAX_BOXES = 4096;

/** An audit key, and the first epoch whose trades are wrapped for it. It lasts until the next era. */
export interface AuditEra {
  key: Bytes;
  firstEpoch: number;
}

/** The secret of one audit key, sealed to the key of a grant. */
export interface Box {
  auditKey: Bytes;
  grantee: Bytes;
  sealed: Bytes;
}

export const encodeBox = (box: Box) => join(box.auditKey, box.grantee, box.sealed);

export function readAuditEras(d: Decoder): AuditEra[] {
  const eras = d.extension(() => d.list(MAX_AUDIT_KEYS, () => ({ key: d.hash(), firstEpoch: d.u64() })));
  ensure(eras?.length !== 0, "malformed", "an empty list of audit keys");
  return eras ?? [];
}

/** Reads the part of a registry that holds its audit keys and boxes, and returns the boxes. */
export function readBoxes(d: Decoder): Box[] {
  const boxes = d.extension(() => {
    ensure(d.list(MAX_AUDIT_KEYS, d.hash).length > 0, "malformed", "boxes with no audit key");
    return d.list(MAX_BOXES, () => ({ auditKey: d.hash(), grantee: d.hash(), sealed: d.hash() }));
  });
  return boxes ?? [];
}

/** Returns the audit key of an epoch, if it has one. The eras must be those of that epoch's committee, or of a later one. */
export function auditKeyAt(eras: AuditEra[], epoch: number): Bytes | undefined {
  const key = eras.filter((era) => era.firstEpoch <= epoch).at(-1)?.key;
  return key && !isZero(key) ? key : undefined;
}
