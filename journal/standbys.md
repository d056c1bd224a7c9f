# What hundreds of standbys can make a node hold

Every limit on a link was for one peer. But any number of the 536 standbys may lie, and each may have eight links. We knew by reading that their waiting calls
added up to two million, and had bounded their unread replies (879ba87). Then we measured it.

`internal/lab/mob` (4e040bb) runs three of four dealers and a gateway as real processes, so that no trade is saved without the victim. For 30 s, 536 standbys' keys attack it
on 4,288 links, while a member saves 200 trades a second and one honest standby keeps asking for old blocks. All of it shares four cores of a 32-core Xeon, over loopback.
Each figure is one run.

    make build && go test ./internal/lab/mob -v -timeout 30m -sealed $PWD/bin/sealed

| What the liars do | Peak MiB before (00ff582) | First try | After (0a9290d) | Trades of 6,000, before | After | Their median after | Honest pulls that failed, before | After |
|---|---|---|---|---|---|---|---|---|
| Only hold their links | 295 | 300 | 298 | 5,950 | 5,990 | 122 ms | 0 of 283 | 0 of 282 |
| Make calls that wait | 7,925 | 501 | **519** | 1,647 | 5,930 | 331 ms | 110 of 127 | 0 of 159 |
| Send all but the last byte of a delivery | over 10,240 in 8 s, and called off | 544 | **542** | 50 of 1,500 | 5,910 | 194 ms | 0 of 9 | 0 of 187 |
| Ask for history, and read nothing | 3,895 | 1,177 | **873** | 5,850 | 5,950 | 525 ms | 0 of 3 | 0 of 14 |
| Wait for the next block, and read nothing | 7,730 | 2,739 | **1,241** | 70 | 5,960 | 330 ms | 179 of 189 | 0 of 180 |
| Call no method, and read no refusal | 6,722 | 5,236 | **352** | 580 | 5,951 | 242 ms | 70 of 80 | 0 of 194 |

The trades that are missing after the fix were still open when the 30 s ended. A gateway has no such hole: it listens for no peer.

## The design

A key is a stranger, an **outsider** (a standby) or an **insider** (a dealer, a winner of the draw, or a gateway). Outsiders draw on nothing that insiders need.
Of each thing an outsider is **sure of a little, and has more while a pool lasts** (`peer/allowance.go`).

| | Sure of | Pool | For 536, by arithmetic |
|---|---|---|---|
| Open calls | 4 on a link | 4,096 | 21,248 |
| Unread replies | 512 KiB on one link | 256 MiB; the oldest queue is cut off | 658 MiB |
| A request | 16 KiB; an honest one has at most 1 KiB | | 67 MiB |
| Turns at the disk | 2 places in the queue | 16 for history, and 16 for the tip | 32 replies in the making |

We weighed these on paper, and built none:

- **Smaller limits for each peer, and no pool.** Four calls a link would slow every honest repair, which keeps 16 in hand.
- **A pool alone.** It goes to whoever is quickest, which [is always a liar](attacks.md).
- **Cutting off the largest queue.** Liars hold 478 KiB each, and the largest is then the honest one's 2 MiB, every time.
- **A deadline for reading a reply.** It must be short to help, and then no slow link ever gets one.
- **A rate for all outsiders' requests.** An honest link would get one turn in 4,288, and its stale requests would queue ahead of its fresh ones.

## Wrong guesses

- **That there were two holes.** There were more. Room for a request was made on its header's word. Refusals were queued and not counted. Calls for the tip
  took no turn at the disk, so all of them built their replies at once. And a call that waited on a repair outlived its link, so a pool mate could redial for more.
- **That unread replies were bounded already.** That bound also cut off dealers and gateways, if their queue was older than the liars'.
- **That right counts would be enough.** The first try, which was not committed, had all of the table above and still reached 5 GiB. A heap profile of the attack on the next block showed
  only 0.5 GiB in use, so we took the peaks for work that piles up while whoever should clear it waits for a core or a lock. We changed four things at once, and do not know each one's part. The review of
  queues takes no lock. A link that is cut off drops its queue at once. Accepted links no longer share a lock with `Send`. An outsider's reader yields after each frame.

## What it costs

| | Before | After |
|---|---|---|
| A vote over a link (`BenchmarkVotes`, six runs) | 17.4 to 28.3 µs | 17.4 to 24.0 µs |
| A delivery of 500 KB (`BenchmarkDeliveries`, six runs) | 0.67 to 1.06 ms | 0.65 to 1.18 ms |
| 536 honest standbys at one dealer: a block's median time from its proposal (`TestHonestStandbys`, three runs each, in turn) | 22 to 31 ms | 24 to 30 ms |
| Their 2,144 columns a second: median | 1 to 2 ms | 2 to 3 ms |
| The same: 99% within | 95 to 218 ms | 151 to 191 ms |

No honest call failed. In `TestHandover` three liars attack each of 13 nodes, and one honest standby has lost its disk. Two handovers finished under each attack, and every node
ended with all its columns. They took 9 s with no attack, and 9 to 17 s under four of them. Under requests for history they took 46 s, and the median trade 2.3 s, with all 13 victims on four cores.

Each rule has a test that failed when we took the rule out. The four changes for cores and locks have only the measurement.

## What is left

- It was never run on separate machines or with 64 dealers, and the attacks were not mixed. None of them fills the sure shares, so the worst case is somewhat above 1.2 GiB.
- The kernel's socket buffers are not counted. The liars here used small ones. Only `net.ipv4.tcp_mem` bounds their sum, and at that bound every link suffers.
- Liars still use CPU and bandwidth. An honest standby's pull of history waited 2 s for its turn. With a slower disk it would time out at that node.
- While liars flood a node, a slow standby with over 512 KiB unread can lose its link to it.
- Lying dealers, winners and gateways are bounded only one by one. Each can leave eight requests of 6 MiB unfinished, which is 2 GiB for 21 dealers and 21 winners.

## A pong in the queue

Running the tests over and over on crowded cores, we saw two of this package's fail, once each. With the links' tick cut from 500 ms to 1 ms both failed often, which pointed at the pong that a tick sends unasked.

| Test | Failed, with a tick of 1 ms | Cause | After 74862e5 |
|---|---|---|---|
| `TestPeersThatReadNothingCannotFillMemory` | 17 of 64 | **The system.** A queue's age was noted only when a reply found it empty. A reply behind a pong kept the age of an earlier queue, so the newest reader could be cut off before the liars. Its caller would have had to ask again. | 0 of 128, unchanged |
| `TestOutsidersCallsDoNotAddUp` | 64 of 64; 6 of 128 at the true tick | **The test** counted a pong as a refused call. It now leaves pongs out, which also makes its bound on open calls exact. | 0 of 128 |
