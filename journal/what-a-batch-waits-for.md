# What a batch waits for

## The problem

On [the grid's second run of `crest`](whole-deals-on-the-grid.md) the median receipt took 0.8 to 1.1 s against a limit of 210 ms. A batch's means were alike at nearly every gateway.
They were 211 ms until its deliveries left (limit 35), 500 ms until a quorum's acks (limit 65), and 367 ms more until its block (limit 80).

**The largest cause is the spare columns.** About seven seats sign late for each batch. Every other dealer then fetches seven columns in a third trip, and those bytes make more seats late.
Nothing was changed for this entry. Three patches were written, and none is plainly right yet.

## What the grid's data show

The figures for dealers are from three pools on quiet hosts. These are one gateway's stages in ms, as the range of its means over 2 s.

| Seconds of the run | Signatures | Acks | Block |
|---|---|---|---|
| 2 to 8, at a quarter of the rate or so | 77 to 94 | 203 to 281 | 210 to 241 |
| 10 to 24, at the full rate | 98 to 162 | 256 to 374 | 247 to 317 |
| 24 to 47, while the next committee is made | 131 to 235 | 318 to 490 | 290 to 394 |
| 49 to 65, after the handover | 293 to 492 | 708 to 1,033 | 446 to 653 |

| A dealer's mean time, in ms | Before the handover | After it |
|---|---|---|
| A column, until it is signed for | 17 to 35 | 44 to 79 |
| A delivery, until its ack | 111 to 124 | 242 to 258 |
| Within that, fetching spares | 96 to 105 | 199 to 209 |
| Within that, keeping them | 6 to 11 | 15 to 21 |
| Beside those, unsealing and its queue | 12 to 17 | 20 to 35 |

**Signatures wait for hosts that have no CPU left.** A pool needs 3.3 of its four cores: about 1.5 for the dealer, 0.9 for the standbys and 0.8 for the tunnel. In their busiest 10 s, 17 of the 64 lost a quarter or more to their hosts.
That leaves 47 for a quorum of 43, and the median pool was then only 12% idle. The stage also holds the gateway's own wait for the rest, which is half as long again or more. That wait ends once fewer than seven could still come, which fits the seven spares.

**Acks wait for spares.** Dealers fetched them for 92 to 95% of their batches, 7.0 columns of 22 KB each time. A dealer waits for the slowest of seven relays, and each relay first waits for its own delivery.
Spares were half of all the bytes between a pool and other machines: 1.1 GB for one dealer, beside 0.5 GB from the gateways. So they are also half of the tunnel's work, on the machines that are short of CPU.

**A block waits for the block before it.** By the blocks' own dates, about 150 ms pass from the acks to the proposal, and 217 from there until the gateway has the block. Blocks came 182 ms apart, though the pace allows 150.
Each needs its proposer's host, which is a starved one for a quarter of the turns, and twice the 43rd dealer. That last part is from reading, since no metric times a round. Even at a low rate, the wait of half a beat for other batches keeps the stage near 200 ms.

| Suspect | Finding |
|---|---|
| Certificates are checked in series before a vote | No. They are checked as they are offered, and `Check` had 0.1 s of a profile's 19 |
| A lock, or one goroutine | None was found by reading. The CPU profiles cannot show one, and there is no profile of blocking |
| Votes queue behind bulk | Not on a link, since they have a lane of their own. All lanes do share the machine's tunnel |
| Lingering, or calling up the reserve | No. Three gateways made 946 batches with two call-ups, and the one that was counted had one certificate for each batch |
| The lab's cable | It adds a copy and a timer to each write, and holds nothing back under 4 MiB. Its cost was not measured alone |
| All gateways strike at once | In part; see the model |
| Standbys at the dealer's priority | In part; see the model. Their bytes go from mate to mate, and so stay on the machine |

**Why everything doubles for 20 s after the handover is not known.** The new dealers fetched about as many spares for each batch, 7.4. The profiles end too early to show that time.

## A model

The simulator has no CPU or bandwidth, so it cannot show a queue. [This model](prototypes/beat-model.go) has both, and runs none of the system's code. It has 64 pools with the grid's stolen shares, 20 gateways, the tunnel, and costs from the profiles.
Two numbers were fitted: a host's stall lasts 60 ms on average, and a dealer's costs are 1.4 times those of the profile. It matches the first two stages before the handover. **It makes the block about 100 ms too quick,** perhaps because it passes over proposers that are far behind.

Each row is six runs of 7 s, with means in ms. The whole is from the cut until the gateway has the block.

| Option | Signatures | Acks | Block | Whole, and its range over the runs | Its p99 |
|---|---|---|---|---|---|
| As it is | 170 | 419 | 209 | 648, 618 to 701 | 1,136 |
| A fifth of the rate | 76 | 210 | 182 | 404, 384 to 432 | 738 |
| Quiet hosts | 78 | 174 | 177 | 370, 358 to 376 | 609 |
| No tunnel | 88 | 239 | 178 | 437, 426 to 457 | 790 |
| No spares at all, which breaks a promise | 112 | 187 | 195 | 402, 386 to 432 | 766 |
| Spares are fetched, and no ack waits for them | 168 | 264 | 218 | 501, 477 to 540 | 862 |
| **The gateway sends up to eight spares itself** | 166 | 291 | 219 | 530, 505 to 553 | 974 |
| **Standbys give way to the dealer** | 118 | 323 | 199 | 544, 524 to 591 | 997 |
| **Each gateway cuts at its own phase** | 138 | 347 | 197 | 564, 543 to 585 | 995 |
| Those three together | 121 | 235 | 209 | 464, 442 to 475 | 858 |
| The longer wait for signatures, even to save two spares | 209 | 399 | 199 | 617, 589 to 647 | 1,072 |
| 18 seats in reserve, not 7 | 134 | 427 | 210 | 658, 618 to 721 | 1,192 |
| Shares go with the public part | 202 | 424 | 230 | 671, 617 to 708 | 1,203 |
| Blocks wait for no batch, and may be 60 ms apart | 185 | 445 | 197 | 663, 635 to 711 | 1,146 |
| Two heights at once | 170 | 421 | 211 | 652, 626 to 694 | 1,134 |

The last five gain nothing that is clear by themselves. The model is a poor judge of the last two, for the reason above.

## The patches, and why they are not in

- **[Phases in a crowd](prototypes/phases-in-a-crowd.patch).** I took this for a free gain, and the model agreed even for quiet hosts, with 359 ms against 370. The real code does not.
  With 20 gateways, seven dealers and four sites in simulated time, a save's median rose from 216, 215 and 214 ms to 289, 292 and 241. Gateways that cut together there share a block as soon as the last has its certificate, which the model leaves out.
  So it trades 25 to 75 ms on a ledger with room for perhaps 80 on a full one. It should apply only while there is a queue.
- **[Spares from a budget](prototypes/spares-from-a-budget.patch).** The gateway sends up to eight itself, for 48 MiB a second, unless it is full or behind. Dealers need no change.
  With seven seats silent it sends 68 KB a trade, where calm takes 32, so `TestSlowOrSilentDealersCostAGatewayNoMoreBytes` fails, and rightly. Such bytes [once made saving collapse](spares-from-dealers.md).
  The grid's gateways were a third idle, but the model gives them no other work. The budget would have to follow what a gateway's link can carry.
- **[Standbys that give way](standby-priority.md)** showed no gain on an earlier grid. The model says to try again, but that patch no longer applies.

## When a site returns

In `site_outage` the median was about 3 s during the cut, when 16 seats never sign and any further late one has every dealer fetch 21 spares. **After the return it rose to 11 s.**

One returned pool's nine standbys made 4,781 rebuilds, each from 22 columns, and took in 8 GB. Each lacked about 2,650 columns, so most were rebuilt twice: a mate's rebuild is waited for only 4 s.
The pool needed 0.2 GB. Three dealers that had stayed each sent 1.4 to 2.4 GB of columns and 0.4 to 0.6 GB of manifests, where all their deliveries and public parts came to 1.1 GB.
The returned dealer shares its machine with those rebuilds, and took 4 s on average to sign for a column. So it probably stayed unsigned, the 21 spares went on, and its pool went on missing new columns.

The dealers hold exactly those columns, as spares. But they give them for a gap only to a sitting dealer.
A patch, which [suppliers](a-site-returns.md) have since replaced, gives them to any listed node of that seat, and has a node ask one dealer before it asks 22. In simulated time, 4 of 16 pools of three were cut off for 60 rounds of 20 trades.
Each of their nodes then fetched **1.4 columns for each batch, against 2.8**, in one run each, with the copies inside a pool. A rebuild there takes 6 columns, so with 22 the gain should be far larger.

It is not in because a standby could then make a dealer read and decode 22 columns for each one that it is sent, as often as it likes. It needs a limit, such as once for each batch and pool, which blocks already have. Of 34 tests of repair that ran with it, `TestAPoolWithoutItsDealerRebuildsEachColumnOnce` failed: the pool fetched 8 columns, and it expects at least the 24 of a rebuild. The simulated tests of slow links were not run.

## The design that would come near the limit

1. **Take the spares off the ack's path.** A receipt needs the cover only by the time of the block's seal. If a dealer had to hold it before it commits, and not before it acknowledges, the fetch would run beside the wait for a block.
   Any 22 honest dealers include one that committed, as they now include one that acknowledged. Signatures that come meanwhile would travel with the certificate and spare their columns. The risk is that one batch's spares hold up a whole block. Nobody has attacked this.
2. **Then one trip will do.** Shares go with the column, and an ack stands for the signature.
3. **Let a block start before the last has ended,** and wait for no batch on a crowded ledger.
4. **Keep a pool's machine under two thirds busy,** with standbys that give way or run elsewhere.

The first two were [later tried on the real code](spares-from-next-door.md#the-cover-before-the-vote-and-one-trip).
With the spares aside, shares in the first trip, phases, standbys that give way and such blocks, the model gives 351 ms on these hosts, with a p99 of 663, and 295 on quiet ones. It still makes the second trip, and does not make a commit wait for spares.
The member's trips and half a beat add 150 ms. So **a p99 of 1 s looks within reach, and a median of 210 ms does not.** That also needs a beat of 100 ms, which costs each dealer 0.3 of a core that these machines lack.
