# Deals and the inbox in TypeScript

## The problem

The TypeScript client could save only trades that one party signs, and the office bills none of those. It could not hear of a trade either, unless somebody gave it the ID.
A watch is TLS in which both ends show Ed25519 keys, and a page can neither open a socket, nor pin a key, nor sign with one in a handshake.

## Deals

Deals need maps, integers and strings of CBOR in one spelling. A library would have had to be fenced in on every other type, so `cbor.ts` reads and writes just those, in under 80 lines.
A body is valid if it decodes and encodes to the same bytes, as in Go.

The 40 vectors passed at the first try, and proved less than they seemed to. A second test has both judges rule on 7,353 altered bodies: each byte of five kinds of body is cut at, dropped, or replaced.
It found [bug 1160](bugs/1160-an-offer-that-no-reader-would-bill.md) in Go, where the specification and TypeScript agreed with each other.

An acceptance is an order with a check that runs before its draft is sent. The check's refusal is thrown only after the key's slot has been found empty, which is what makes `expired_offer` final.
The same hook, with a check that always refuses, gives the look-up under the offer's own key. So deals added no second path for saving.

Go has two ways to make an offer, with and without a key. TypeScript has only the one with a key, since the other makes a second deal after a crash.

## How a page reaches an office

Only the last option was built. The sizes of the others are estimates.

| Option | At the office | Why not, or why |
|---|---|---|
| A long poll over HTTPS | A second listener, a certificate, CORS, tokens, and a second way to admit a member | Each poll is admitted again, and a retired key must be refused in two places. |
| A WebSocket under a browser's certificate, with a signed challenge | The same listener, and about 150 lines | Whoever ends that TLS, such as a proxy, can leave trades out and sees which are the member's. A Go watch trusts no address. |
| A WebSocket with a key exchange of our own inside | About 100 lines, with new cryptography | Both sides would run a protocol that nobody has studied, on a port that strangers reach. |
| **A WebSocket with the usual TLS inside** | 115 lines, and no setting, key or cryptography | Admission, the limits on connections and the workers are those of any watch. A proxy is needed only to satisfy the browser, and learns nothing. |

The price is a TLS client of our own, of 184 lines. It has one group, one cipher and one order of messages, and parses no certificate, because it checks the office's signature under the roster's key.
Go's server checks every byte of its side. No person has audited it, and [another model has reviewed it](testing-the-typescript-inbox.md). If it is wrong, the loss is that somebody on the way could see or hide a member's trades: each trade is still proven and opened by itself.

Node could have used OpenSSL. It runs the same code over a plain socket instead, so that the tests of lying offices, which run under Node, cover what a page runs.

A WebSocket cannot hold its sender back. A page closes it once 8 MiB wait, and goes on from its cursor.

## What differs from Go's watch

Go keeps a chain of committees in its cursor, and so catches up through any number of handovers with one call to a gateway. TypeScript ignores the steps.
It uses the committee that it follows itself, or else checks the office's by the chain key and has the sitting dealers confirm the block that named it. That costs one call for each past epoch in which the member has a trade,
and one proof of the tip for each new one. It tells a gateway that the member has some trade in that epoch. It spared a second chain of trust, and a cursor of 25 characters serves both clients.

Go asks the office to disclose a trade that a thief has hidden from its author. TypeScript gives it as `unreadable`, which an office could also do with a stranger's trade, and which has no terms.
It takes that only from a member that has had several keys, or for a trade from before version 4. Otherwise it is `bad_inbox`.

A busy member in Go pings early, and so leaves a silent office within seconds. TypeScript pings every 30 s.

## Not measured

Nothing ran with 64 dealers, with many pages at one office, or through a real proxy.
