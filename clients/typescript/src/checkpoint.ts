// Reading and writing a profile's checkpoint, which other processes share, in Go too (docs/spec/reading.md).

import { mkdirSync, readFileSync, rmSync, statSync, unlinkSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { claimedEpoch, Committees } from "./committees.js";
import { replaceUnless, target } from "./files.js";
import { parseGenesis } from "./genesis.js";
import { type Bytes, SealedError } from "./wire.js";

/** How long a writer waits for another, before it takes that one to have been killed. */
const LOCK_PATIENCE_MS = 5_000;

/** Returns what the checkpoint holds, or nothing if it cannot be read. It is only a cache, and is then made again. */
export function readCheckpoint(path: string): Bytes | undefined {
  try {
    return readFileSync(path);
  } catch {
    return undefined;
  }
}

/** Replaces the checkpoint, unless another process has put a later committee there. It waits only if another is writing. */
export async function writeCheckpoint(path: string, data: Bytes, genesis: string): Promise<void> {
  try {
    const [lock, began] = [`${target(path)}.lock`, performance.now()];
    while (!take(lock) && performance.now() - began < LOCK_PATIENCE_MS) await sleep(10);
    try {
      // No file can be written through a link to a folder. A real folder is left alone, since unlink refuses it.
      if (statSync(path, { throwIfNoEntry: false })?.isDirectory()) unlinkSync(path);
      replaceUnless(path, data, () => {
        const kept = readCheckpoint(path);
        return kept !== undefined && provesLater(kept, claimedEpoch(data), genesis);
      });
    } finally {
      rmSync(lock, { recursive: true, force: true });
    }
  } catch {
    // It is only a cache, and no reason to fail a trade.
  }
}

/** The lock is a folder, since Node cannot lock a file. */
function take(lock: string): boolean {
  try {
    mkdirSync(lock, 0o700);
    return true;
  } catch (err) {
    if ((err as NodeJS.ErrnoException).code === "EEXIST") return false;
    throw err;
  }
}

function provesLater(kept: Bytes, epoch: number, genesis: string): boolean {
  try {
    return claimedEpoch(kept) > epoch && new Committees(parseGenesis(genesis)).resume(kept).epoch > epoch;
  } catch (err) {
    return err instanceof SealedError && err.code === "too_old";
  }
}
