// Reading and replacing a profile's files, as the Go client does.

import { randomUUID } from "node:crypto";
import { lstatSync, readFileSync, readlinkSync, realpathSync, renameSync, statSync, writeFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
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
  if (!lstatSync(path, { throwIfNoEntry: false })?.isSymbolicLink()) return path;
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
