# Notice of a handover

## The problem

At the grid's peak a handover gave a p99 of 5.3 s. Ordering paused for 1.2 s, and at that same moment 40,000 controllers each fetched 22 KB and built their tables, gateways dialled 64 winners, and 600 nodes rekeyed.
The targets were a pause under 300 ms, and a worst p99 within 500 ms of the same run without handovers. **The first is met on a machine that carries the load. The second is missed.**

## What was built

[The notice](../docs/spec/handover.md#notice) fixes the next committee some seconds before it sits. Winners dial each other and gateways dial them in that time, and members fetch a hint.
Rekeys are spread over the seconds after the closing, and standbys that won nothing go on following in steps. These went in together, so no change has a gain of its own to show.

| Option | Verdict |
|---|---|
| Dealers sign the hint, and members send a split for each committee | Not built. 22 voting keys could then redirect a trade, where a seal takes 43 |
| The notice's length in genesis | Ledgers of version 1 have no such field, and every test would need a setting. It grows with the trades saved instead |
| Winners save that they are seated during the notice | A lost watermark is rebuilt from that, and would bar a re-elected dealer from the closing vote |
| Winners compute their shares and create their files during the notice | Not built. With files in memory a winner votes about 30 ms after it has the closing block. On one shared disk it takes 100 to 200 ms, so this may yet pay |

## Measurements

Each row is one run of `two_handovers` with `--nodes 128 --real-clients --no-taps`, on a virtual AMD EPYC of 32 CPUs that ran nothing else. Every trade was saved in every run, with no violation.
"Before" has escrow and no notice.

| Setting | Build | Pauses, ms | Worst p99, ms | Longest gap, ms | `stale_epoch` |
|---|---|---|---|---|---|
| 1,000 a second, 4 gateways, one disk | before | 569, 704 | 36,458 | 6,155 | 5,739 |
| | notice | 219, 297 | 7,613 | 1,137 | 1,274 |
| | notice, no handovers | | 1,025 | 433 | |
| 300 a second, the same; the host was taking CPU time | before | 1,231, 908 | 8,389 | 6,612 | 655 |
| | notice | 517, 212 | 9,170 | 7,563 | 585 |
| | notice, no handovers | | 680 | 246 | |
| 300 a second, 8,000 controllers, 1 gateway, files in memory | notice | 128, 54 | 1,485 | 851 | 52 |
| | notice, no handovers | | 221 | 115 | |

A wrong guess was that a lower rate would leave the machine idle. Dealers pay for each batch and block, so with four gateways they took 17 CPUs at 300 trades a second, and the first two settings measure a full machine.
Only the third has room, and it is not the workload as written. Its notices lasted 1 and 3 s.

## Where the rest goes

In the third setting the closing is no longer the trouble: from the second before it on, none had a p99 above 580 ms. The peaks of 1,640 and 1,050 ms belong to trades that fell due in **Keying and Dealing**.
There 64 winners each open a link to all 64 dealers, prove new keys on every link, and have their offers checked by 128 nodes, all on one machine. In a profile of three handovers among 22 seats,
handshakes took 17% of the CPU, proving new keys on old links 10%, and applying notes 14%.

Two things are open. Offers could go to a few dealers, or through gateways, whose links exist. And three of the four runs with handovers on a full machine had 6 to 7.5 s without a block, as Keying took that long.
The cause was not found. It occurs with and without the notice, and not in the third setting.

## At 8104c29

One pair of runs on an idle machine, at 1,000 trades a second, with the flags above. Every trade was saved. Ordering paused for 200 and 128 ms, and 148 trades met `stale_epoch`.
The worst p99 was 1,367 ms, against 362 without handovers. So the pause meets its 300 ms, and the p99 still misses its margin of 500 ms. The rest was not traced.

## Tracing the rest

There are two peaks, one in Keying and one after the closing, and they have different causes.

| Cause | How it was found | Change |
|---|---|---|
| In each phase, 64 nodes send a note to 64 dealers at once, mostly over new links | Profiles of 128 nodes in Drawing and Keying: handshakes took 25% of 31 s of CPU, and trying posted notes 4% | A note goes to ten dealers, and to all when it is repeated. Offers after the 43rd go to all at once, since the 7 s have begun |
| [Proofs of the tip fail at the closing](bugs/226-a-closing-failed-proofs-of-the-tip.md), and members turn to other gateways | Counting dials in simulated time | The proof goes on with the next committee |
| A trade by name learns of the closing from `Resolve`, and fetched the whole committee although it had the hint | Only 148 trades met `stale_epoch`, where every controller's first should have | `Tip` brings the completion too: 7.7 KB in place of 22.2, and no further trip |
| [The beat falls to its shortest](bugs/227-a-closing-reset-the-beat.md) | Waits grew for seconds after the closing while blocks kept coming | The next epoch keeps it |
| The first batches wait for up to 4,032 handshakes, since spares have a lane of their own | Reading what the notice dials | Winners dial that lane too, over four fifths of the notice |

In simulated time, with 10 ms each way, the slowest `Resolve` took 100 to 120 ms without a handover. With one it took 170 to 240 ms in eight runs, and 130 to 165 in six after the second change.
The slowest trade is one that is in a batch at the closing. It takes 445 to 500 ms against 310 to 330, so it loses that batch's beat and trips, and not just one round trip.

**A wrong guess was that the controllers' arithmetic is too small to matter.** At 64 seats a new committee takes 1.7 ms to verify, of which the certificate is 0.8, and its tables take 1.3 to 2.2 ms. But at 1,000 trades a second many trades are some controller's first of the epoch.
The load took 5 CPUs before a handover, 9 to 10 in the notice, and 10 to 12 after the closing. So tables are no longer built from a hint. A member makes its first six splits without them, at 0.23 ms for the dealers' keys, against 1.48 ms for a first use that builds them.
Not built: keeping the three small tables of the vault key and the generator, at 0.12 ms each, and checking the certificate during the notice, which needs another form of hint.

### What each change gained

Each pair is three alternating runs on a virtual AMD EPYC of 32 CPUs, with 128 nodes, four gateways and 40,000 real clients at 1,000 trades a second. The workload was cut to 29 s and one handover. Every trade was saved, with no violation.

| Change | Figure, ms | Before | After |
|---|---|---|---|
| Ten dealers first, with both changes to the tip | The worst second's p99 in Keying | 3,156, 2,660, 2,875 | 1,575, 1,480, 1,558 |
| | The longest gap between blocks | 815, 896, 1,047 | 503, 402, 406 |
| | The worst p99, which follows the closing | 11,181, 6,369, 5,310 | 6,080, 6,010, 6,576 |
| The beat, with the links for spares | The worst p99 | 7,746, 5,157, 5,099 | 1,920, 2,635, 1,829 |
| Late tables, with 20,000 clients | The worst p99 | 10,784\*, 2,554, 2,569 | 2,359, 2,295, 13,235\* |
| | The clients' CPU for a trade | 8.4\*, 6.7, 7.0 | 6.1, 6.1, 6.4\* |

Changes in one row were not timed apart. Keying's peak was 1,410 to 3,234 ms in the second pair, so the first pair flatters that change. Before the second, a gateway's beat fell from 400 ms to 100 at the closing, and stayed there for 3 to 5 s or more.

\* The host took 8 to 12% of the CPU. In the last of these runs no block came for 8 s in Keying, so **that stall is still there** on a machine that is short of CPU.

**Two things wasted time.** On six crowded cores 128 nodes stood for 83 s at one height in Keying, at one trade a second, so that run gave a profile and nothing else. And 22 seats showed no peak at all, since the bursts grow with the square of the seats.

## Background work

A node already checks and rebuilds what it fetches on half of its cores, and rekeys are staggered. The other end had no such bound: [repairs shared the slots of live batches](bugs/228-repairs-took-the-slots-of-spares.md). They now have half of the cores there too.

| Option | Verdict |
|---|---|
| One semaphore for fetching and serving | Not built. 21 liars who keep asking for columns would hold nearly every place in its queue, and so slow the node's own return |
| Standbys and strangers in the same slots | Not built, for the same reason. They keep their 16, which no live batch needs |
| A limit in bytes a second | Not built. Any figure is too low for a wiped node on a fast link or too high for a slow one, and the asker's window already shrinks when replies queue |

With the bound, the promise check's scenes `wipe-a-third`, `wipe-a-third-in-handover`, `wipes-in-a-row` and `winner-cut-off` held, in one run at 16 dealers and 100 trades a second. Its history was only two minutes long, so it says little about a long return.

## At 653d9eb

**The pause meets its 300 ms. The p99 still misses its margin of 500 ms, by 0.5 to 1.4 s.**

These are three alternating pairs on a virtual AMD EPYC of 32 CPUs that ran nothing else. It is not the machine of the pair at 8104c29, and is slower without handovers too, so those figures do not compare with these.
The command was `sealed-lab run --scale 0.05 --nodes 128 --real-clients --no-taps`. To save time, `two_handovers` was cut from 80 s to 66, with its second handover called at 46 s.

| Pair | Worst p99 without handovers, ms | With them | Median without, and with | Pauses | Longest gap | `stale_epoch` |
|---|---|---|---|---|---|---|
| 1 | 1,059 | 2,916 | 394, 625 | 207, 271 | 771 | 856 |
| 2 | 908 | 2,382 | 304, 573 | 231, 171 | 543 | 589 |
| 3 | 732 | 1,734 | 308, 572 | 192, 169 | 388 | 588 |

The runs with handovers saved every trade, with no violation. For the others, the script that printed the report failed before those two fields.

The worst second was in the second handover's Keying each time, with a p99 of 1.9 to 3.3 s. The closings gave 1.3 to 2.1 s. The machine was 84 to 87% busy with a run queue of about 270, so the rest is probably the CPU that nodes and controllers share. No lower rate was tried.

**The median did not come back between the handovers.** It stayed near 750 ms for those 10 s, against 300 before. In the shorter runs the beat stayed at 400 ms after the closing while controllers were still learning the committee, so this may be the price of keeping it. How long it lasts was not measured.

[A later entry](after-a-handover.md) traces it, and the stall in Keying.
