// A stream of bytes to an office, and the WebSocket that carries one from a page.

import { type Bytes, join } from "./wire.js";

/** A connection, which may still be opening. Its functions need no receiver. */
export interface Pipe {
  /** Nothing is written or read before this. It rejects if the connection fails or is closed first. */
  opened: Promise<void>;
  /** Returns the next bytes, and rejects once the connection has failed or ended. One call may wait at a time. */
  read(): Promise<Bytes>;
  /** A failure shows in the next read. */
  write(data: Bytes): void;
  close(): void;
}

/** A WebSocket cannot hold its sender back. So it is closed once this much waits, and the watch goes on from its cursor. */
const MAX_WAITING_BYTES = 8 << 20;

export function webSocket(url: string): Pipe {
  const socket = new WebSocket(url);
  const waiting: Bytes[] = [];
  let [waitingBytes, ended, wake] = [0, false, () => {}];
  const opened = new Promise<void>((succeed, fail) => {
    socket.onopen = () => succeed();
    socket.onerror = () => fail(new Error("the WebSocket has failed to open"));
  });
  const close = () => {
    ended = true;
    socket.close();
    wake();
  };
  socket.binaryType = "arraybuffer";
  socket.onclose = close;
  socket.onmessage = ({ data }) => {
    if (ended || typeof data === "string" || waitingBytes > MAX_WAITING_BYTES) return close();
    waiting.push(new Uint8Array(data));
    waitingBytes += data.byteLength;
    wake();
  };
  const read = async () => {
    while (waiting.length === 0 && !ended) await new Promise<void>((resolve) => (wake = resolve));
    if (waiting.length === 0) throw new Error("the WebSocket is closed");
    const data = join(...waiting.splice(0, 64));
    waitingBytes -= data.length;
    return data;
  };
  return { opened, read, write: (data) => socket.send(Uint8Array.from(data)), close };
}

/** Cuts a stream into units that each begin with a header, which ends in the length of the rest. */
export class Units {
  #buffer: Bytes = new Uint8Array();

  /** The function gives the length that a header names, and throws for one that is too great. */
  constructor(
    private readonly read: () => Promise<Bytes>,
    private readonly headerBytes: number,
    private readonly lengthOf: (header: Bytes) => number,
  ) {}

  get #size(): number {
    return this.#buffer.length < this.headerBytes ? Infinity : this.headerBytes + this.lengthOf(this.#buffer.subarray(0, this.headerBytes));
  }

  /** Whether next would not have to read. */
  get ready(): boolean {
    return this.#size <= this.#buffer.length;
  }

  /** Returns a unit with its header. */
  async next(): Promise<Bytes> {
    while (!this.ready) this.#buffer = join(this.#buffer, await this.read());
    const unit = this.#buffer.slice(0, this.#size);
    this.#buffer = this.#buffer.subarray(unit.length);
    return unit;
  }
}
