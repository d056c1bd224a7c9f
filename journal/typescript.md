# The TypeScript client

It landed in 6bc8fdd. It is also a test of the specification: a second implementation has to agree with the first on every byte.

## What the specification lacked

Splitting, opening, the erasure code, the fingerprint and the seal were specified, and matched Go's vectors at the first run. (The Go code was at hand as well, so
this was no clean room.) Nothing described the encoding rules, the ledger's ID, the founders, committees, headers, entries, successions, receipts or decrees.
They are now in [ledger.md](../docs/spec/ledger.md) (110fdb9). Smaller gaps, also closed there: whether an ack signs its bitmap's length (no), how a run
is cut into pieces, the shape of a batch header, the form of a vault share's proof in an answer, and the fields of a roster and a profile.

One mismatch remains by design. Genesis may hold any 64-bit number, and `JSON.parse` rounds those from 2⁵³ up, which would give a wrong ledger ID. The client refuses such a file.

## Reaching a gateway

A gateway is known by an Ed25519 key in a self-signed certificate, and a page cannot pin one.

| Option | |
|---|---|
| A proxy in front of the gateway | Needs no code, but every operator would have to get pinning and CORS right by itself. Not built. |
| Put the URL on the ledger | Changes genesis for something that nodes never use. Not built. |
| **A second listener with the operator's certificate** (28b8880) | One table in the config file. The certificate guards only the token, since nothing a gateway says is trusted. |

In Node the key is pinned. `checkServerIdentity` is no help, as Node calls it only for a chain that verified. So the client makes the TLS connection itself and hands
it to an HTTP/1.1 agent after checking the key, and no token is ever queued on an unchecked socket. That costs a connection for each call in flight, which suits a
controller. It also let both platforms share connect-web's transport, with one dependency less. HTTP/2 was not tried.

## Cost

With 64 dealers and 2 KB, on Node 20 and a 32-core Xeon that other work was overloading, so only CPU time is given. Two runs of ten calls each, at ca1c97a:
`sealed dev up --dir run`, then `node clients/typescript/dist/test/bench.js run/members/m0`.

| Call | CPU, ms |
|---|---|
| submit | 316, 322 |
| lookup | 170, 192 |
| read by key shares, with its lookup | 222, 241 |
| read by the vault, likewise | 240, 270 |

A receipt has 86 signatures at 1.5 ms each, and a split 64 seals at 2.1 ms. That is three trades a second for one core, where the grid's average controller sends one in two seconds
at peak. It will not do for the busiest members or for settlement, which need Go. We kept the plain code. Untried: batch verification, remembering verified placements as Go does,
and tables for the delivery keys. AES comes from @noble/ciphers and not WebCrypto, so that splitting and checking are ordinary synchronous functions. The bundle has 211 KB, or 68 KB gzipped.

## Stalled and swamped gateways

At first each call knew only which gateways to shun. It waited 5 s at a stalled one, and under overload retried on its own clock. The Go SDK's cures ([spells](spells.md), [admission](admission.md#five-times-too-much))
suit a process that makes thousands of calls, so two of them were changed for a controller:

- **The budget for early hedges** in Go is one for 20 calls that succeed, which a controller with a trade a minute would seldom have. Here a minute earns one too. Once a hedge has shown a gateway to be stalled, the other calls there leave for nothing.
- **Holding back is by gateway,** not in a line for the member. One that sheds a call gets none until the time that it names, then one, and one more for each that it answers. So no trade has to be refused by all before the rest wait, and look-ups and reads are held too.

In simulated time, with three gateways and calls of 300 ms (`npm test`, `test/pace.test.ts`). "Before" is af9899d, and "after" is 7762416.

| | Before | After |
|---|---|---|
| One gateway never answers: the slowest call | 5.3 s | 0.9 to 1.3 s |
| All refuse for 20 s, and 200 trades fall due: refusals | 7,422 | 47 to 50 |
| Every call takes 12 s: attempts for 1,000 | 3,000 with early hedges alone | 1,002 to 1,004 |

On real processes, with 4 dealers, everything on two cores of a shared 32-core Xeon, and five trades a second from `node clients/typescript/dist/test/steady.js DIR/members/m0 5 SECONDS`. There are two figures for each
client. The load was `sealed-lab load` with 2,000 controllers and trades of 2 KB for 40 s, and under it both clients ran side by side, as different members.

| | | Before | After |
|---|---|---|---|
| One of three gateways gets SIGSTOP; 70 trades | The slowest, ms | 5,150, 5,146 | 549, 663 |
| A load of 3,000 a second, and dealers stopped for 0.95 s of each; 100 trades | Refusals | 43, 128 | 14, 15 |
| | Median wait, s | 5.1, 7.7 | 5.6, 8.0 |
| A load of 10,000 a second starves everything, and nothing is refused; 100 trades | Sent | 290, 294 | 182, 252 |
| | Median wait, s | 31, 30 | 24, 30 |

Every trade was saved. Holding back is not free for the one who does it: in an earlier run of the second case, refusals fell from 340 to 43 and the median wait rose from 7 s to 16.

**Our wrong guess** was that a budget bounds the load. The first version passed its simulations, and on the starved cluster sent 119 times for 100 trades where the old client sent 101, and in another run 437 times beside 290. Hedges after
the patience are outside the budget, and so are those from a gateway that was shunned for losing a race by chance. Now no call goes to a gateway that has kept another waiting half as long, until 15 s have passed. That version was not kept.
What is still sent twice, in the last case, we put down to calls that outlast their limit of 15 s.

A second reader found two faults in 7762416, both mended and tested in the next change. Each attempt's end woke every call, so 3,000 at once took 36 s where they had taken 0.7; all now look again at most every 50 ms.
And after one refusal, a slow call could fill a gateway's only place; one more now goes each second regardless. The simulated figures hardly moved (0.9 to 1.3 s, 48 to 51, 1,002 to 1,007). Those on real processes were not taken again.

## Can the tests fail?

We removed 13 safeguards from the built client, one at a time, and ran the vectors and then the Go tests that need no cluster.

| Caught by | Removed |
|---|---|
| the vectors | the fingerprint; the check of r·X; one of the quorum; ZIP-215; a succession's seal |
| lying dealers and authors | vouching; the proof of a vault share; the threshold of denials; blame |
| lying gateways | the receipt's ID; the pinned key; retry-after; splitting again |

The check of the receipt's ID was caught in one run and survived the next. Its test raced a lying gateway against an honest one, and we had assumed that the liar's head start
would make it answer first, which a busy machine does not ensure. Each lying gateway is now also tried alone, where the call must fail (ca1c97a).
