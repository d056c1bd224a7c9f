// The offices that a profile lists, and the sockets by which Node reaches them.

import { connect } from "node:net";
import { sep } from "node:path";
import { parse } from "smol-toml";
import { readText } from "./files.js";
import type { Office } from "./offices.js";
import type { Pipe } from "./pipe.js";
import { checking, ensure } from "./wire.js";

const HOST_AND_PORT = /^\[?([^/\s]+?)\]?:(\d{1,5})$/;

/** Reads a profile's office.toml, which has one office, or an [[office]] table for each. */
export function officesOf(dir: string): Office[] {
  return checking("bad_config", () => {
    const rule = (holds: unknown, reason: string) => ensure(holds, "bad_config", `office.toml: ${reason}`);
    const { office: tables, ...single } = parse(readText([dir, "office.toml"].join(sep)));
    rule(!tables || Object.keys(single).length === 0, "it has both [[office]] tables and settings outside them");
    return ((tables ?? [single]) as Record<string, unknown>[]).map(({ address, member, priority = 0, ...others }) => {
      rule(Object.keys(others).length === 0, `${Object.keys(others)}: no such setting; remove it or correct its spelling`);
      rule(typeof address === "string" && HOST_AND_PORT.test(address), 'address: give a host and a port, as in "office.example.org:7440"');
      rule(Number.isInteger(priority) && typeof (member ?? "") === "string", "member, priority: give a name and a whole number");
      return { address, member: member || undefined, priority, connect: tcp } as Office;
    });
  });
}

/** Connects to an address of the form host:port. */
export function tcp(address: string): Pipe {
  const [, host, port] = HOST_AND_PORT.exec(address) ?? [];
  // Node gives one of a name's addresses up when it begins the next, which by default is too soon for a far office.
  const socket = connect({ host, port: Number(port), noDelay: true, autoSelectFamilyAttemptTimeout: 2000 });
  const opened = new Promise<void>((succeed, fail) => {
    socket.on("connect", succeed).on("error", fail);
    socket.on("close", () => fail(new Error("the connection has timed out")));
  });
  const chunks = socket[Symbol.asyncIterator]();
  const read = async () => {
    const { value, done } = await chunks.next();
    if (done) throw new Error("it has closed the connection");
    return value;
  };
  return { opened, read, write: (data) => void socket.write(data), close: () => void socket.destroy() };
}
