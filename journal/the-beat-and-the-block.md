# The beat and the block

## The problem

On [the grid](the-grid-with-room.md) a deal took 553 ms where 210 would do. It waited 100 ms for a beat, though the dealers were half idle, and its batch then took 173 ms from the acks to its block, where 80 would do.
On 64 dealers of one core the same 20 gateways had the opposite trouble. Batches as such filled the dealers, and rounds then failed in a row for up to 10 s. Beside 21 dead dealers, a batch waited 666 ms for its block.

## Why `peak` was slower

Its median was 369 ms, against 293 on d4cfc1f8. The 70 ms before a member's first call are **not** the difference. The load of d4cfc1f8 also called `Resolve` before each trade, and gateways and dealers batched those proofs at the same 50 and 20 ms.
The old report only had no such step. What changed is the beat, from 100 to 200 ms, and with it the wait of a block for the beat's other batches. Those two cost 90 ms in simulation, and 60 on real processes with no distance.

The proof was left as it is. Each dealer already answers 400 such calls a second beside 20 gateways, and twice as many would gain about 12 ms by arithmetic. `Place` and deals need no proof.

## What a save waits for

`make test-crowd` plays whole nodes and 20 gateways in simulated time, at four sites 30 ms apart, with members 25 ms from their gateways. A sync takes 4 ms. Each host is late by a random time that changes every 150 ms.
That is 6 ms on average for six hosts in ten, 18 for three and 60 for one. It has no CPU or bandwidth. With a beat of 200 ms it gave 577 ms at 64 seats, and 125 from the proposal to the receipt. The grid had 553 and 130.

| Stage, as a mean at 64 seats in ms | Delays | Syncs in a row | Timers | Floor | Beat of 200 | Beat of 100 |
|---|---|---|---|---|---|---|
| To the gateway | 1 | | | 25 | 25 | 25 |
| The beat | | | Half a beat on average | 0 | 100 | 50 |
| The batch, until its certificate | 4 to 6 | 2 or 3 | Late signers, and the reserve | 68 | 212 | 212 |
| The certificate, until its proposal | 1 | | Half a beat for other batches; three quarters of a beat and 60 ms between blocks; the block before | 15 | 115 | 89 |
| The proposal, prepares and commits, and the block to the gateway | 3, and one within a site | 3 | | 57 | 108 | 107 |
| To the member | 1 | | | 25 | 25 | 25 |
| **In all,** where the floor has no beat | | | | **190** | **585** | **508** |

The members' ways and the beat are by arithmetic, and are taken off the measured stages beside them. Each column is one run of 3 s, from before that day's work on spares.

## Each option by itself

These are one run each of 6 s at 16 seats, so differences under 10 ms mean nothing. [The switches](prototypes/beat-and-block-trials.patch) are kept.

| Option | Median, ms | To the proposal, mean | Blocks and batches a second | Verdict |
|---|---|---|---|---|
| A beat of 200 ms | 526 | 114 | 5.7 and 101 | Before |
| That, with a quarter of a beat for gathering and half between blocks | 504 | 88 | 8.2 and 101 | Not kept. A long beat now means that CPU is short, and this makes 44% more blocks |
| **A beat of 100 ms** | **432** | 76 | 10.2 and 170 | Kept, while the dealers have room |
| That, with no gathering | 428 | 72 | 10.2 and 170 | No clear gain, since blocks already follow each other at once |
| That, with no sync for the lock's proof | 429 | 73 | 10.0 and 168 | No clear gain, and a power cut could halt the ledger |
| That, with eight dealers polled for blocks, not three | 437 | 75 | 10.2 and 170 | No gain |
| A beat of 50 ms | 405 | 73 | 10.5 and 263 | Not kept. It would be 400 batches a second at the full rate, which is 0.6 of a core more at each dealer |

**A block that begins before the last has ended was not built.** A certificate takes an estimated 30 ms to reach a proposer here, so at most 45 of those 76 ms are the wait for the block before. Two heights at once would gain about half of that, for twice the votes.
It would also undo the arguments for a lost record, for the proof of the tip and for a closing block, which all take a dealer to sign only just above what it has stored.

## A beat that follows the dealers' room

The count of gateways says what a short beat costs, and not whether the dealers can pay it. Delay does not say so either. On the grid the usual block came perhaps 200 ms later than the quickest, by an estimate from its stages, with the pools under 40% busy. That is over the 150 ms at which a small ledger stretches its beat.
`strain` is too coarse, since it takes 150 ms for a column, and dealers of one core took 30 while they were 95% busy. So a gateway now asks how busy each dealer's machine is. [The pipeline](../internal/gateway/pipeline/doc.go) has the rules.

- **It halves only under 50%,** because halving can at most double the work. So the shorter beat cannot itself overload the dealers.
- **At 90% it doubles without waiting for blocks.** The first version only shortened the beat. But twenty gateways start at 100 ms, and on small machines the six blocks that would have stretched it did not come.
- **That holds only for small batches.** At 20,000 a second, 400 ms would save a few percent of the CPU, and [probably doubled every stage](bugs/1360-a-handover-doubled-the-beat-of-a-crowd.md).

On real processes, on one quiet machine of 32 cores, 20 gateways took bare trades for 17 s. The builds ran in turn, three times each. The new one has the next section's change too, so the second pair of rows does not tell the two apart.

| | Median, ms | p99, ms | Saved | Blocks | Longest gap, s | Dealers' CPU for a trade, ms | Their bytes for one, KB |
|---|---|---|---|---|---|---|---|
| 16 dealers at 3,000 a second, before | 175, 160, 161 | 291, 272, 271 | All | 98 to 100 | 0.2 | 2.5, 2.2, 2.2 | 5.2 |
| After | **119, 115, 117** | 265, 267, 259 | All | 160 to 162 | 0.2 | 3.2, 3.2, 3.2 | 7.0 |
| 64 dealers at 8,000 a second, far past what that machine carries, before | | | 46,806, 69,935 and 71,345 of 136,225 | 58 to 68 | 6.6, 3.8, 7.1 | 23, 16, 15 | 52 to 64 |
| After | | | **109,183, 124,964 and 111,471** | 127 to 140 | 3.0, 1.3, 2.8 | 8.8, 7.5, 8.7 | 34 to 41 |

No run had a violation. So where there is room, 60 ms cost 45% more of the dealers' CPU with these small batches. The grid's two builds of `peak` differed by 37%. A new crowd still has 200 ms for about two seconds, until the dealers have answered.

## Rounds that fail in a row

[Bug 1880](bugs/1880-a-slow-network-cost-22-turns.md) has the cause. These are 64 seats in ordering's own simulator, whose network turns slow at once.

| Each message takes | Honest turns lost, before | After | A batch's longest wait in s, before | After |
|---|---|---|---|---|
| 150 ms | 21 | 0 | 8.3 | 1.0 |
| Up to 400 ms | 22 | 1 | 13.9 | 2.4 |
| 200 to 600 ms | 22 | 0 | 16.7 | 2.8 |
| Up to 300 ms, beside 14 mute seats | 29 | 1 | 10.1 | 3.8 |
| Up to 300 ms, beside 14 dead ones | 2 | 1 | 3.2 | 3.5 |
| Up to 1 s, for 200 s, with collected votes | 51 | 2 | 31.9 | 7.2 |

A dealer's own load was the first idea for a sign that liars cannot forge. It was dropped, because a machine that is full of other work at a low priority still votes quickly. Three versions of the round trip fell short:

- **A sounding at every timeout, up to 3 s of wait.** In the last row it sent 112,000 messages in 20 s, where calm takes 63,000. The cap was just under what a round needed, so turns kept timing out. The final form sends 35,000, against 53,000 before.
- **A result that simply lapsed after 10 s** lost a turn at each lapse, 25 in all.
- **A result that only a far quicker turn ended.** A dealer that stalled as it sounded then stayed patient, and beside f liars every honest wish is needed. Beside 5 mute seats of 16, a save's mean was 738 ms, against 701 with no sounding and 695 now, in one run each.

## A dead proposer's turn

It costs a quorum of wishes, a sync and a quorum of reports, each at the pace of the slowest live dealer. These are 5 dead of 16 seats and four gateways, as the mean ms from a certificate to its proposal.

| Beat | After a dead seat's turn | Otherwise | With wishes ahead: after one | Otherwise | A save's mean, without and with |
|---|---|---|---|---|---|
| 100 ms | 198 | 109 | 149 | 120 | 771 and 759 |
| 400 ms | 273 | 187 | 172 | 151 | 998 and 927 |

So the turn costs about 87 ms, for two batches in five. **That is not most of the 666 ms.** With none dead and a beat of 100 ms, the whole way from the certificate to the receipt took 225 ms here. It took 358 beside the dead, and 452 once the beat was 400 ms as well.
Most is thus the wait for the slowest dealer at every step, and the long beat.

[A prototype](prototypes/wishes-ahead.patch) sends the wish with the last block's commit, and lets the round change while the height is idle. It sends no more messages, and leaves the voting rules and their models as they are.
All the simulator's scenarios pass with it at every dealer and at half of them (`-ahead everyone`, `-ahead half`), and 1,000 seeds of chaos had no fork or halt. It changes when rounds end, so it was written with a switch, to stay off until somebody else had attacked it.
On [the small grid](the-small-grid.md#the-second-cluster) it then gained nothing beside 21 dead dealers, so it was taken out.

Leaving a round at once, with no wishes, would save the same trip. But f liars and one honest dealer with a broken link could then end an honest turn. Sending the report ahead too would save the other, but a dealer would sign above what it has stored.

## What stands in the way now

1. **The batch** takes 212 ms of the 508, against a floor of 68.
2. **A block takes 107 ms on hosts that stall, against 57,** since it waits for its proposer's host and twice for the 43rd dealer. The next certificate waits for half of that. Ordering is only about 4% of a dealer's CPU in the profiles, so less work would not help.
3. **Neither change has run on separate machines yet.** The dealers' stages `check_block`, `record` and `store_block` will show whether a block waits there for the dealer or for the network.
4. **A container's quota of CPU is not seen,** so such a crowd tries the shortest beat for about a second in every twelve, until the queue ends it.
