// The client's side of TLS 1.3 (RFC 8446) between two Ed25519 keys, as an office speaks it. A browser offers no way to pin a
// key or to sign with one, so this runs over a pipe. It has one group, one cipher and one order of messages, and negotiates nothing.
// It parses no certificate, since the office's signature is checked under the key that the roster gives.

import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { verify } from "./group.js";
import type { Keys } from "./keys.js";
import { type Pipe, Units } from "./pipe.js";
import { type Bytes, decode, Decoder, ensure, equal, join, u32, u64, u8, unhex, utf8 } from "./wire.js";

enum Content {
  ChangeCipherSpec = 20,
  Alert,
  Handshake,
  Data,
}

enum Message {
  ClientHello = 1,
  ServerHello = 2,
  EncryptedExtensions = 8,
  Certificate = 11,
  CertificateRequest = 13,
  CertificateVerify = 15,
  Finished = 20,
}

enum Extension {
  Groups = 10,
  Signatures = 13,
  Protocols = 16,
  Versions = 43,
  KeyShare = 51,
}

const u16 = (n: number) => u32(n).subarray(2);
const [TLS12, TLS13, CHACHA20_SHA256, X25519, ED25519] = [0x0303, 0x0304, 0x1303, 0x001d, 0x0807].map(u16);
const [RECORD_HEADER, TAG_BYTES, MAX_RECORD, MAX_MESSAGE] = [5, 16, (1 << 14) + 256, 4096];
const [NONE, ZEROS] = [new Uint8Array(), new Uint8Array(32)];

const holds = (condition: unknown, reason: string) => ensure(condition, "unauthenticated", `TLS: ${reason}`);
const numberOf = (b: Bytes) => b.reduce((high, byte) => high * 256 + byte, 0);

/** Puts a length of so many bytes in front of some parts. */
function vector(width: number, ...parts: Bytes[]): Bytes {
  const content = join(...parts);
  return join(u32(content.length).subarray(4 - width), content);
}

const readVector = (d: Decoder, width: number) => d.fixed(numberOf(d.fixed(width)));
const extension = (type: Extension, content: Bytes) => join(u16(type), vector(2, content));
const record = (type: Content, content: Bytes) => join(u8(type), TLS12, vector(2, content));

function extensionsIn(list: Bytes): (type: Extension) => Bytes {
  const found = new Map<number, Bytes>();
  for (const d = new Decoder(list); d.more;) found.set(numberOf(d.fixed(2)), readVector(d, 2));
  return (type) => found.get(type) ?? NONE;
}

// The key schedule of section 7.1.
const derive = (secret: Bytes, label: string, context: Bytes = NONE, length = 32) =>
  expand(sha256, secret, join(u16(length), vector(1, utf8(`tls13 ${label}`)), vector(1, context)), length);
const nextStage = (secret: Bytes, input: Bytes) => extract(sha256, input, derive(secret, "derived", sha256(NONE)));
const finished = (secret: Bytes, transcript: Bytes) => hmac(sha256, derive(secret, "finished"), transcript);
const toSign = (side: string, transcript: Bytes) => join(utf8(`${" ".repeat(64)}TLS 1.3, ${side} CertificateVerify\0`), transcript);

/** Protects the records of one direction, under one traffic secret. */
class Protection {
  readonly #key: Bytes;
  readonly #iv: Bytes;
  #count = 0;

  constructor(secret: Bytes) {
    [this.#key, this.#iv] = [derive(secret, "key"), derive(secret, "iv", NONE, 12)];
  }

  #cipher(header: Bytes) {
    const nonce = join(u32(0), u64(this.#count++)).map((byte, k) => byte ^ this.#iv[k]);
    return chacha20poly1305(this.#key, nonce, header);
  }

  /** The content must fit in one record, as all that a member sends does. */
  seal(type: Content, content: Bytes): Bytes {
    const header = join(u8(Content.Data), TLS12, u16(content.length + 1 + TAG_BYTES));
    return join(header, this.#cipher(header).encrypt(join(content, u8(type))));
  }

  open(sealed: Bytes, wanted: Content): Bytes {
    const padded = this.#cipher(sealed.subarray(0, RECORD_HEADER)).decrypt(sealed.subarray(RECORD_HEADER));
    const end = padded.findLastIndex((byte) => byte !== 0);
    if (padded[end] === Content.Alert) throw new Error("it has closed the connection");
    holds(padded[end] === wanted, "a record is out of place");
    return padded.subarray(0, end);
  }
}

/** Returns an X.509 certificate that only carries a key. Its names are empty, and its signature is zeros. */
function certificateOf(key: Bytes): Bytes {
  const der = (tag: number, ...parts: Bytes[]) => join(u8(tag), join(...parts).length > 127 ? u8(0x81) : NONE, vector(1, ...parts));
  const [sequence, bits] = [(...parts: Bytes[]) => der(0x30, ...parts), (b: Bytes) => der(0x03, u8(0), b)];
  const algorithm = sequence(der(0x06, unhex("2b6570")));
  const validity = sequence(der(0x17, utf8("700101000000Z")), der(0x18, utf8("99991231235959Z")));
  const content = sequence(der(0x02, u8(1)), algorithm, sequence(), validity, sequence(), sequence(algorithm, bits(key)));
  return sequence(content, algorithm, bits(new Uint8Array(64)));
}

function clientHello(share: Bytes, protocol: Bytes): Bytes {
  const extensions = [
    extension(Extension.Versions, vector(1, TLS13)),
    extension(Extension.Groups, vector(2, X25519)),
    extension(Extension.Signatures, vector(2, ED25519)),
    extension(Extension.KeyShare, vector(2, X25519, vector(2, share))),
    extension(Extension.Protocols, protocol),
  ];
  return join(TLS12, randomBytes(32), vector(1), vector(2, CHACHA20_SHA256), vector(1, u8(0)), vector(2, ...extensions));
}

/** Returns the server's share of the key exchange. */
function readServerHello(d: Decoder): Bytes {
  const [, , session, suite, compression, chosen] = [d.fixed(2), d.hash(), d.u8(), d.fixed(2), d.u8(), extensionsIn(readVector(d, 2))];
  const [version, share] = [chosen(Extension.Versions), chosen(Extension.KeyShare)];
  holds(equal(join(u8(session), suite, u8(compression), version), join(u8(0), CHACHA20_SHA256, u8(0), TLS13)), "another version or cipher");
  holds(share.length === 36 && equal(share.subarray(0, 4), join(X25519, u16(32))), "another key exchange");
  return share.subarray(4);
}

const protocolList = (names: string[]) => vector(2, ...names.map((name) => vector(1, utf8(name))));

/** The protocol of an office's calls, which it serves without naming it. */
export const HTTP = "http/1.1";

/** Returns a pipe to the holder of a key, which has learned the member's. The member shows its key only once the other has proven its own. */
export async function secure(pipe: Pipe, own: Keys, serverKey: Bytes, ...offered: string[]): Promise<Pipe & { protocol?: string }> {
  const bounded = (length: number, most: number) => (holds(length <= most, "a record or a message is too long"), length);
  const records = new Units(pipe.read, RECORD_HEADER, (header) => bounded(numberOf(header.subarray(3)), MAX_RECORD));
  const transcript = sha256.create();
  const soFar = () => transcript.clone().digest();
  const say = (type: Message, ...parts: Bytes[]) => {
    const message = join(u8(type), vector(3, ...parts));
    transcript.update(message);
    return message;
  };
  const hear = (type: Message, message: Bytes) => {
    holds(message[0] === type && numberOf(message.subarray(1, 4)) === message.length - 4, "a message is out of place");
    transcript.update(message);
    return message.subarray(4);
  };

  const [ephemeral, protocol] = [x25519.keygen(), protocolList(offered)];
  pipe.write(record(Content.Handshake, say(Message.ClientHello, clientHello(ephemeral.publicKey, protocol))));
  const hello = await records.next();
  holds(hello[0] === Content.Handshake, "the other end refuses the handshake");
  const share = decode(hear(Message.ServerHello, hello.subarray(RECORD_HEADER)), readServerHello);
  const handshake = nextStage(extract(sha256, ZEROS, ZEROS), x25519.getSharedSecret(ephemeral.secretKey, share));
  const [ours, theirs] = [derive(handshake, "c hs traffic", soFar()), derive(handshake, "s hs traffic", soFar())];

  const flight = new Protection(theirs);
  const readFlight = async () => {
    const next = await records.next();
    return next[0] === Content.ChangeCipherSpec ? NONE : flight.open(next, Content.Handshake);
  };
  const messages = new Units(readFlight, 4, (header) => bounded(numberOf(header.subarray(1)), MAX_MESSAGE));
  const expect = async (type: Message) => hear(type, await messages.next());
  const agreed = extensionsIn(decode(await expect(Message.EncryptedExtensions), (d) => readVector(d, 2)));
  await expect(Message.CertificateRequest);
  await expect(Message.Certificate);
  const signed = toSign("server", soFar());
  const [scheme, signature] = decode(await expect(Message.CertificateVerify), (d) => [d.fixed(2), readVector(d, 2)]);
  holds(equal(scheme, ED25519) && signature.length === 64 && verify(serverKey, signed, signature), "the other end lacks the office's key");
  const due = finished(theirs, soFar());
  holds(equal(await expect(Message.Finished), due), "the handshake has been altered");
  const chosen = offered.find((name) => name === HTTP || equal(agreed(Extension.Protocols), protocolList([name])));
  ensure(chosen, "unavailable", "the office is of a release that serves no watch; have it upgraded");

  const master = nextStage(handshake, ZEROS);
  const [out, incoming] = ["c ap traffic", "s ap traffic"].map((label) => new Protection(derive(master, label, soFar())));
  const certificate = say(Message.Certificate, vector(1), vector(3, vector(3, certificateOf(own.address.sign)), vector(2)));
  const proof = say(Message.CertificateVerify, ED25519, vector(2, own.sign(toSign("client", soFar()))));
  pipe.write(new Protection(ours).seal(Content.Handshake, join(certificate, proof, say(Message.Finished, finished(ours, soFar())))));
  return {
    ...pipe,
    protocol: chosen,
    read: async () => incoming.open(await records.next(), Content.Data),
    write: (data) => pipe.write(out.seal(Content.Data, data)),
  };
}
