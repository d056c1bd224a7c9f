// Strict JSON for genesis, rosters and shares, so that every parser reads the same thing in them (docs/spec/ledger.md).

import { type Bytes, unhex } from "./wire.js";

/** A Shape checks a parsed value, and returns it in the form that the program uses. */
export type Shape<T> = (value: unknown) => T;

function expect(holds: unknown, what: string): asserts holds {
  if (!holds) throw new Error(`expected ${what}`);
}

/** Drops the byte order mark that Node leaves in the text of a file. */
export const unmarked = (text: string) => text.replace(/^\ufeff/, "");

/** JSON.parse keeps the last of repeated fields and rounds numbers, so this goes over the tokens as well. Only a signed file may have negative numbers. */
export function parseStrictly<T>(json: string, shape: Shape<T>, { signed = false } = {}): T {
  const value = JSON.parse(unmarked(json));
  const objects: Set<string>[] = [];
  for (const [token, text, colon] of json.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]|[-\d][-+.\deE]*/g)) {
    if (token === "{") objects.push(new Set());
    else if (token === "}") objects.pop();
    else if (!text) expect(/^\d+$/.test(token) || (signed && /^-[1-9]\d*$/.test(token)), "a number of digits alone");
    else if (colon) {
      const [names, name] = [objects[objects.length - 1], JSON.parse(text)];
      expect(!names.has(name), `the field ${text} only once`);
      names.add(name);
    }
  }
  return shape(value);
}

export const integer: Shape<number> = (value) => {
  expect(Number.isSafeInteger(value), "a whole number below 2^53");
  return value as number;
};

export const string: Shape<string> = (value) => {
  expect(typeof value === "string" && !/\p{Surrogate}/u.test(value), "Unicode text");
  return value;
};

/** Checks the hexadecimal form of so many bytes, or of any number of them, and leaves it as text. */
export const digits =
  (bytes?: number): Shape<string> =>
  (value) => {
    expect(typeof value === "string" && /^[0-9a-f]*$/.test(value), "digits of 0-9 and a-f");
    expect(bytes === undefined || value.length === 2 * bytes, `${bytes} bytes in hexadecimal`);
    return value;
  };

export const binary =
  (bytes: number): Shape<Bytes> =>
  (value) =>
    unhex(digits(bytes)(value));

export const listOf =
  <T>(item: Shape<T>): Shape<T[]> =>
  (value) => {
    expect(value === null || Array.isArray(value), "a list");
    return (value ?? []).map(item);
  };

/** A field that is left out exactly when it is zero or empty. */
export const omitted =
  <T extends number | string | unknown[]>(shape: Shape<T>, empty: T): Shape<T> =>
  (value) => {
    if (value === undefined) return empty;
    const read = shape(value);
    expect(typeof read === "number" ? read : read.length, "an empty field to be left out");
    return read;
  };

/** An object with these fields and no others. */
export const object =
  <T>(fields: { [Name in keyof T]: Shape<T[Name]> }): Shape<T> =>
  (value) => {
    expect(typeof value === "object" && value !== null && !Array.isArray(value), "an object");
    for (const name in value) expect(Object.hasOwn(fields, name), `no field ${JSON.stringify(name)}`);
    const read = {} as T;
    for (const name in fields) read[name] = fields[name]((value as T)[name]);
    return read;
  };
