// Reading and replacing a profile's files, as the Go client does.

import { randomUUID } from "node:crypto";
import { lstatSync, readdirSync, readFileSync, readlinkSync, realpathSync, renameSync, rmSync, statSync, writeFileSync } from "node:fs";
import { basename, dirname, resolve } from "node:path";
import { getBOMEncoding } from "@exodus/bytes/encoding-lite.js";
import { type Bytes, SealedError } from "./wire.js";

/** Reads a file in UTF-8, or in the encoding that its byte order mark names. */
export function readText(path: string): string {
  const bytes = readFileSync(path);
  try {
    return new TextDecoder(getBOMEncoding(bytes) ?? "utf-8", { fatal: true }).decode(bytes);
  } catch {
    throw new SealedError("bad_config", `${path} is damaged, or is not text in UTF-8 or UTF-16`);
  }
}

/** Returns the file that a symbolic link leads to, which need not exist yet. Any other path is returned as it is. */
export function target(path: string): string {
  const link = lstatSync(path, { throwIfNoEntry: false });
  if (!link?.isSymbolicLink()) return path;
  // Node cannot write with another user's rights, as the command does. The link's owner may have aimed it at a file of root's.
  if (process.geteuid?.() === 0 && link.uid !== 0) throw new SealedError("bad_config", `${path} is another user's link; run as that user`);
  // The system goes first, so that a loop is refused, and so is a link that it would not follow for this user.
  if (statSync(path, { throwIfNoEntry: false })) return realpathSync.native(path);
  return target(resolve(realpathSync.native(dirname(path)), readlinkSync(path)));
}

/** Sets the content of a private file in one step. It writes through a symbolic link, and does not sync, so use it only for a cache. */
export function replaceFile(path: string, data: Bytes): void {
  const file = target(path);
  const temporary = `${file}.${randomUUID()}`;
  writeFileSync(temporary, data, { mode: 0o600 });
  renameSync(temporary, file);
}

/**
 * Like replaceFile, unless keep says that the present content is to stay. Each caller, in Go too, voids the
 * versions of those that may have asked already, so one that is paused after asking cannot undo a later write.
 */
export function replaceUnless(path: string, data: Bytes, keep: () => boolean): void {
  const file = target(path);
  const ours = `${file}.${randomUUID()}.next`;
  try {
    writeFileSync(ours, data, { mode: 0o600 });
    for (const name of readdirSync(dirname(file))) {
      const rival = name !== basename(ours) && name.startsWith(`${basename(file)}.`) && name.endsWith(".next");
      if (rival) rmSync(`${dirname(file)}/${name}`, { force: true });
    }
    if (!keep()) renameSync(ours, file);
  } finally {
    rmSync(ours, { force: true });
  }
}
