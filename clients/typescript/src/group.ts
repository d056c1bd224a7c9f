// Scalars and points of ristretto255, polynomials over them, and signatures.

import { ed25519, ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { type Bytes, H, H4 } from "./wire.js";

export type Point = typeof ristretto255.Point.BASE;
export const G: Point = ristretto255.Point.BASE;
export const IDENTITY: Point = ristretto255.Point.ZERO;
export const Fn = ristretto255.Point.Fn;

/** How many of n dealers open a trade, and how many must sign: 22 and 43 of 64. */
export const threshold = (n: number) => Math.floor((n - 1) / 3) + 1;
export const quorum = (n: number) => Math.floor((2 * n) / 3) + 1;
export const validSeats = (n: number) => Number.isInteger(n) && 4 <= n && n <= 64;

export const scalarOfHash = (hash: Bytes) => BigInt.asUintN(252, bytesToNumberLE(hash));
export const Hs = (name: string, ...parts: Bytes[]) => scalarOfHash(H(name, ...parts));
export const Hs4 = (name: string, ...parts: Bytes[]) => scalarOfHash(H4(name, ...parts));
export const scalarBytes = (s: bigint): Bytes => numberToBytesLE(s, 32);

export function parseScalar(b: Bytes): bigint | undefined {
  const s = bytesToNumberLE(b);
  return b.length === 32 && s < Fn.ORDER ? s : undefined;
}

export function parsePoint(b: Bytes): Point | undefined {
  try {
    return ristretto255.Point.fromBytes(b);
  } catch {
    return undefined;
  }
}

/** A key is any point but the identity. */
export function parseKey(b: Bytes): Point | undefined {
  const p = parsePoint(b);
  return p?.is0() ? undefined : p;
}

/** The encoding of s·p, for a secret s. The library refuses zero, which a liar can bring about. */
export const times = (s: bigint, p: Point): Bytes => (s === 0n ? IDENTITY : p.multiply(s)).toBytes();

/** The value at x of a polynomial that lists its constant first. */
export const valueAt = (f: bigint[], x: number) => f.reduceRight((sum, a) => Fn.create(sum * BigInt(x) + a), 0n);

/** The weights that take these seats' values to the value at 0. */
export function lagrange(seats: number[]): bigint[] {
  return seats.map((i) => {
    const product = (factor: (j: number) => number) => seats.reduce((p, j) => (j === i ? p : p * BigInt(factor(j))), 1n);
    return Fn.div(Fn.create(product((j) => j + 1)), Fn.create(product((j) => j - i)));
  });
}

/** The platform's own cryptography. Browsers have none that can be called without waiting. */
const native = globalThis.process?.getBuiltinModule?.("node:crypto");

function verifiesNatively(key: Bytes, message: Bytes, signature: Bytes): boolean {
  if (!native) return false;
  try {
    const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(key).toString("base64url") };
    return native.verify(null, message, { format: "jwk", key: jwk }, signature);
  } catch {
    return false;
  }
}

/**
 * Ed25519 by the rules of ZIP-215, which the dealers use too. The platform is many times faster, but its rules are
 * stricter: ZIP-215 accepts all that it accepts, and a little more. So only its refusals are checked again.
 */
export const verify = (key: Bytes, message: Bytes, signature: Bytes) =>
  verifiesNatively(key, message, signature) || ed25519.verify(signature, message, key, { zip215: true });

/** Whether only the owner of an Ed25519 key can sign for it. Under ZIP-215 anyone can sign for a point of small order. */
export function soundSigningKey(key: Bytes): boolean {
  try {
    return !ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    return false;
  }
}
