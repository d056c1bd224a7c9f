# Spares from next door

## The problem

On [the grid with room](the-grid-with-room.md) a batch took 164 ms from its sending until a quorum had acknowledged it, where the floor is 65. The first trip and the wait for late signers took 74 of them.
On a smaller grid of four sites, three dealers' own metrics showed the rest. A delivery took 92 to 99 ms until its ack. Fetching spares took 87 to 93 ms when there were any, and nine deliveries in ten had some. Unsealing took 10 to 12 ms beside that, and each sync 3 to 8.

Relays were the first seats to sign, so they stood at the gateway's site. Three dealers in four therefore made a trip between sites for each spare. The ack then waited for the slowest of ten or more relays, and a stalled one was passed only after about 190 ms.

**The floor** of today's protocol is four delays and two syncs, or 65 ms. With the dealers' work the simulation below takes 93 ms when no host stalls.

## How it was measured

`make test-noisy-hosts` runs `TestTheStagesOfABatch`: the real nodes, gateways and SDK in simulated time, with 64 seats at four sites that are 30 ms apart by round trip. Each host freezes for 60 ms on average, for 9 to 39% of the time.
That was fitted to the grid's 74 ms for signatures. It leaves 4 or 5 seats unsigned, where the grid had about 7, and makes the acks 40 ms too slow. **CPU and bandwidth are free there,** so it flatters whatever sends more.

The trials are in [one patch](prototypes/cover-before-the-vote.patch), which applies to 5facae9f. It holds the beat at 200 ms, and switches each option by the environment. The options that change the protocol check nothing, and must not ship.

## The options

These have four gateways, and about 100 batches in each run. Two figures are two seeds. Times are in ms, and a save's median moves by about 20 between like runs.

| Option | Signatures | Acks, and their 90% | Calls for spares in a batch, and those between sites | A save's median |
|---|---|---|---|---|
| As it was | 73, 77 | 205, 216 and 302, 312 | 265, 327 and 203, 249 | 482, 507 |
| A relay at every site | 73 | 175 and 254 | 240 and 6 | 449 |
| Late signatures are forwarded, alone | 73 | 171 and 239 | 174 and 124 | 422 |
| **A relay at every site, and a stalled one is passed after half a trip** | 76, 76 | **162, 161** and 214, 212 | 213, 244 and 10, 12 | **407, 398** |
| That, passing after a quarter | 73, 76 | 156, 157 and 195, 202 | 221, 237 and 15, 15 | 381, 394 |
| That, with late signatures | 73, 76 | 146, 154 and 171, 193 | 179, 218 and 5, 6 | 396, 388 |
| That, waiting only 15 ms for signers | 55, 55 | 143, 140 and 192, 169 | 290, 338 and 19, 20 | 392, 380 |
| That, with both | 55, 56 | 131, 137 and 160, 175 | 275, 314 and 10, 11 | 377, 384 |

**The row in bold is in.** It changes no message, format or rule of safety. A cover could always name any number of relays, and a dealer checks every column wherever it comes from. So B7 and the rule of 43 are untouched, and builds can be mixed.

- The gateway learns the sites from genesis and from decrees. The further columns come from a budget of 4 MiB a second, and it sends none while it sees an overload.
- A dealer passes stalled relays early only if the cover has those further relays, and only from the upper half of the budget that hedges already had. So in an overload nobody sends more than before.
- A ledger that names no sites, or one, gains and loses nothing.

**Late signatures** gain about 10 ms more. They need a new message to each dealer for each late seat, and on dealers of one core it is packets that bind. **The shorter wait** gains 20 ms, for over a third more spares, whose bytes [make more seats late](what-a-batch-waits-for.md). The simulator cannot see either cost, so neither is in.

## Beside faults

| Acks, and a save's median and p99 | As it was | With relays at every site |
|---|---|---|
| Five dealers are dead, and no host stalls | 121, 341 and 507 | 93, 304 and 432 |
| 21 dealers give no spares: the first 5 s | 270, 547 and 972 | 222, 477 and 970 |
| The next 5 s | 208, 510 and 768 | 202, 467 and 969 |
| And the next | 219, 524 and 804 | 188, 441 and 781 |
| A site is lost, and hosts stall | 312, 644 and 890 | 302, 631 and 955 |

Beside those liars the dealers also make under half as many calls. **A lost site gains nothing,** since any late seat then makes more than 16, and that is the case of the gatherers, which both of its runs had.

## On real processes

[This script](prototypes/stalling-dealers.py) runs dealers at four sites on one machine, and freezes them in the same way. The builds took turns. Every trade was saved, with no violation.

| In the order of the runs | As it was | With relays at every site |
|---|---|---|
| **16 dealers and one gateway on four cores of a shared machine, at 300 trades a second** | | |
| Acks | 198, 191, 198 | 145, 156, 149 |
| A save's median | 385, 389, 501 | 347, 392, 364 |
| Its p99 | 641, 717, 912 | 601, 704, 592 |
| **64 dealers and four gateways on 32 cores, at 1,500 a second, with the first form** | | |
| Acks | 831, 797, 657 | 737, 624, 468 |
| A save's median | 1,808, 1,648, 1,171 | 1,468, 1,144, 817 |
| Its p99 | 9,490, 4,267, 4,781 | 3,284, 2,105, 1,928 |
| KB that dealers sent for a trade | 71, 58, 64 | 49, 49, 51 |
| KB that gateways sent for a trade | 44, 44, 46 | 49, 49, 50 |

The second load left the machine short of CPU, and its host took a varying share, so the runs got quicker as they went. They show that the change does no harm there, and they do not measure its gain.
It costs a gateway about a tenth more bytes.

Sixteen dealers also ran with a third of the nodes and half of the gateways on 1d8d69dc, and two dealers killed. All 7,538 trades were saved, with no violation.

## The cover before the vote, and one trip

[The earlier design](what-a-batch-waits-for.md#the-design-that-would-come-near-the-limit) has a dealer hold the cover before it votes, and not before it acknowledges. Then shares can go with the column.

**It would be safe.** A seal shows that 43 dealers prepared the block, in whatever round, and any 22 honest dealers include one of them. If each honest dealer prepares only with a durable cover, that one answers for the rest, as an acknowledger does now.
A lock, or a block that is learnt from its seal, rests on such prepares too. But every honest voter must keep the rule, so it needs a new version. And the reserve must hold covers as well, since the reserves of 20 batches leave no 43 dealers that hold them all. That is up to 40% more spares.

The trial asks all 64 seats for acks, forwards late signatures, and waits 15 ms for signers. The first two columns have 20 gateways and two seeds, and the others have four gateways and one.

| A save's median and p99 | Acks | Stalling hosts | One gateway sends its covers 300 ms late | 21 dealers give no spares |
|---|---|---|---|---|
| As it was | 197, 201 | 480, 490 and 745, 758 | | 547 and 972 |
| Relays at every site | 151, 158 | 413, 432 and 577, 630 | 466 and 897 | 477 and 970 |
| With the cover before the vote | 104, 104 | 325, 322 and 440, 449 | | |
| With one trip too | 47, 47 | 316, 324 and 567, 473 | **743 and 2,413** | 347 and 647 |

- **It would gain about 100 ms more.** About a third of that is the late signatures and the shorter wait, which need no new version.
- **One trip adds nothing to that.** The acks come 57 ms sooner, and the block then waits for the covers.
- **One gateway can slow all the others.** Today a late cover delays only its own batch, here a quarter of the saves. In the trial it delays every block. That follows from the gain, which is the overlap of the fetch with the proposal. The trial gives up waiting after 1 s, which a real dealer could not.

So it is not in. To bound that delay it would need two kinds of ack, with a cover and without. A dealer whose vote had waited would tell the others, and they would give that gateway only the first kind for some minutes. Liars could then force today's speed, and a lying gateway could hold up one block in each such time.
A voter would also need a way to its cover when it has restarted or the gateway has died. None of that was built, modelled or attacked.

## Wrong guesses

- **We expected the trip to be most of the cost.** Relays at every site gained just its 30 ms, and no more of the tail. Passing stalled relays and forwarding late signatures each gain by cutting that tail, which is why their gains do not add up.
- **Shortening the dealer's whole patience** to 20 ms looked as good, but it had stalled neighbours distrusted for 30 s, and sent a sixth of the calls to other sites.
- **The first form was worse beside liars.** It went from a silent neighbour to a silent relay elsewhere, and learnt of neither. Its acks took 278 ms, with a save's p99 of 1,357. Dealers now remember who was overtaken.

## Not tried

One relay at each site could be sent all the columns, and serve them in one call, as a gatherer does. That would cut the calls to a fifth. Earlier builds would find no relay for most columns, and would fetch 21, so gateways would have to know each dealer's build.

## What stands in the way now

Of the 160 ms, 93 are two trips and their work, 35 are the wait for late signers, and about 30 are stalls among the relays and the seats that are asked. Only a change of the protocol removes a trip.
