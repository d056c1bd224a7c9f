# Testing the inbox in TypeScript

An independent tester, a model, read the TypeScript client's TLS, its watch and the office's WebSocket, and aimed at each. It also took up what [the trial of invoices](testing-invoices.md) had left.

## What broke

| Bug | The aim |
|---|---|
| [1313](bugs/1313-a-websocket-took-endless-empty-frames.md) | The limit on a stranger's bytes sat above a layer that consumes some bytes by itself. |
| [1314](bugs/1314-an-office-could-pass-a-repeat-off-as-live.md) | An office leaves out the one field that tells a repeat from a deal. |
| [1310](bugs/1310-three-decimals-of-wh-were-read-as-thousands.md), [1311](bugs/1311-readings-that-met-no-deal-passed-in-silence.md), [1312](bugs/1312-an-offer-until-after-2106-passed-for-lapsed.md) | These had been found by reading, in the earlier trial. |

## The TLS client

The reading of `tls.ts` found no way to read or alter a watch, or to pass for the office. The office's signature is checked under the roster's key, over the whole transcript, before the member shows its own key or signs anything.
The member's signature cannot serve as another, because it covers TLS's own prefix and a fresh transcript. Each direction has its own key and counter, and a record that fails ends the connection.

The client was then run against OpenSSL, which it had never met, with a relay in between.

| The trial | What happened |
|---|---|
| Nothing was changed | The handshake finished, and data came. OpenSSL's session ticket then ended the connection. An office sends none. |
| The server had another key, spoke only TLS 1.2, asked for no certificate, or chose no protocol | Each was refused, and the member had sent only its hello. |
| The server's flight from an earlier connection was replayed | No handshake finished. |
| Each of the flight's 7 records was dropped, and each doubled | The connection failed with no data given, except for `ChangeCipherSpec`, which carries nothing. |
| One bit was changed in each of the flight's 703 bytes | 698 changes were refused. The other 5 were in two records' obsolete version and in the body of `ChangeCipherSpec`, which the client ignores. |

That is a model's review and no audit. JavaScript promises no constant time either.

## Could a library replace it?

A page needs TLS 1.3 with an Ed25519 certificate on both sides. None of these was run; they were judged by their own descriptions.

| Library | Why not |
|---|---|
| `subtls` | It has neither client certificates nor Ed25519, and says that it is not for production. |
| `@reclaimprotocol/tls` | Its list of signatures lacks Ed25519. |
| `epoxy-tls`, `libcurl.js` | Each is a whole HTTP client in WebAssembly, made to go through a proxy of its own kind. |
| `node:tls` | It would serve under Node, and not in a page. The tests of lying offices run under Node, and would then no longer cover what a page runs. |

So it stays. The well-kept choice would be rustls or Go's `crypto/tls`, compiled to WebAssembly, which would add a second toolchain to the package. That was not tried.

## What held, by reading

The watch's rules for order, returned trades, amended voids, the cursor's owner and an offer's lapse were read beside Go's, and agree with them.
An offer that is accepted under two dated keys is saved twice, and the second is a repeat.

## The cost of the tests

Each test on real processes linked `sealed` for itself, and ran in both of the package's processes, though the second differs only in its fakes. They now share one program, and run once.
A controller's test took 34 to 42 s before, and about 7 s afterwards. The machine was busier for the first figure, so only a part of that is the change's.

## What was left

- A false office can keep a TypeScript watch from giving any news, by sending a part of a proof every few seconds. It could hide as much with false pongs, and a relay can do neither.
- Behind a proxy, all pages that have yet to be admitted count as one network, and so are the first to be closed when the office is full.
