# Streams, reads and the registry on slow links

## The problem

After [rosters](rosters-in-pieces.md), five bugs on slow links were open: [122](bugs/122-streams-over-slow-links.md), [155](bugs/155-a-large-trade-over-a-slow-link.md), [173](bugs/173-the-authority-over-a-slow-link.md), [181](bugs/181-a-far-gateway-learns-no-blocks.md) and [104](bugs/104-lying-callers-flood-a-narrow-link.md).
Fixed timeouts threw away what had arrived, and hedges divided the link that had made them late. `flow.go` had 552 lines of stalls, solo tries, late lists and adaptive timeouts to work around that.

## What could become pieces

The plan was to pull everything through one scheduler. Only manifests allow it.

| Thing | What was done | Why |
|---|---|---|
| Manifests | Parts of 64 commitments, pulled from several gateways | They have a Merkle root already, and are most of a block. |
| A block's body | It comes whole | Its digest is flat. |
| Dealers' answers | They come whole, under a window of bytes | They are encrypted for one attempt, and a bare piece proves nothing before the trade opens. |
| The registry, committees | They come whole | They have 24 to 60 KB, and a tree would change digests that headers hold. |

What comes whole has no fixed timeout any more. A member's call ends only if its gateway falls silent.

## Results

These ran in simulated time, once each. The order of the gateways is random, so runs differ.

| Case | Before | Now |
|---|---|---|
| `find`, 60 small blocks, 6 gateways, 32 kbit/s | 112 s, 460 KB | 43 s, 174 KB |
| `find`, a block that takes the link a minute | 115 to 138 s | 58 to 72 s |
| The same at two minutes | fails | 103 s |
| A follower beside two drippers, once the honest gateway is back | 139 s | at once |
| `settle`, 60 large entries, 256 kbit/s | 136 s | 126 s |
| `settle` beside two gateways that hang | 476 s | 357 s |
| `settle` over a link that turns slow and recovers | 113 s | **202 s**; 16 to 261 s in earlier forms, for about the same bytes |
| A read of 64 KB, 6 gateways, 64 kbit/s | fails | 33 s, with four times the bytes |
| The registry at 500 kbit/s | fails | 18 s, where one copy takes 1 s |
| A gateway's blocks over a round trip of 2.1 s or 20 s | none | all |
| Junk beside a node that is catching up | 128 KB/s | 57 KB/s |

On a fast link nothing changed that could be measured. `sealed settle` read 332,531 trades from 4 dealers, three times with each build in turn, on a machine that others had overloaded. It took 5.3, 13.7 and 9.9 s before, and 9.7, 10.1 and 13.0 s after, with 22 to 23 s of CPU before and 22 to 25 s after. So it made over 25,000 trades a second.
Offered 20,000 a second there, both builds saved about 10,000, and settlement was at most 1.2 s behind before and 2.4 s after.

## What went wrong on the way

- **The budget alone does not restrain a stream's hedges.** With no hold at all, one token in 24 s doubled the bytes on a link of 64 kbit/s (6,610 KB against 3,316), and `find` collapsed in one run of two. A stream's first hedge now waits while answers are slow and bytes arrive, and entries then go to the gateways in turn, so that a dripper cannot use the hold. That gave 3,199 KB.
- **A slow link passed for a long one,** because an answer shows only when a TLS record is whole. The window grew fivefold, and `find` collapsed in another run. The stream now listens to the socket's count. That alone took the first case from 126 s to 43 s.
- **A limit of three copies of one read** gave 21 to 31 s where there are now 33, but let each further dripper cost 15 s where 5 s are promised. It was taken out.
- **A limit on a gateway's overdue requests for blocks** was written, and dropped unrun: requests that an outage has swallowed would have blocked every dealer for a minute. One request to each dealer now outlives its wait, and the rest go as before.
- **The limit of four rereads at each gateway** looked redundant beside the budget. Without it 25 entries came back at once, where the test allows 8, so it stays.
- **Proofs in steps** were the plan for bug 104. A node now takes only a little more than its own committee's size while blocks come in, which needs no new format. With names of the greatest length it gains much less, so the bug stays open.

## Size

| Both changes together, without tests | Before | After |
|---|---|---|
| Lines of `client` | 6,630 | 6,275 |
| Its downloader and its streams' control | 965 | 697 |
| `internal/net/pull` and `internal/rosters`, which gateways and the authority use too | 0 | 730 |
| `internal/storage/member` | 812 | 1,360 |
| `internal/net/follow` | 965 | 1,016 |
| TypeScript | 4,685 | 4,982 |
| Named durations in that part of `client` | 8 | 2 |
| The same in TypeScript | 4 | 2 |
| New ones elsewhere | | 2, and 4 multiples of the scheduler's interval |

The hope was for 2,000 lines out and 600 in. The client shrank, but the whole grew by about 1,300 lines before the gateway's and the authority's parts, since changes, delivery and a second format are new work. `reviewGateway`, the pager of handovers, the scout, `Hasty` and `Wary` all guard things that cannot be pieces, and stay.
