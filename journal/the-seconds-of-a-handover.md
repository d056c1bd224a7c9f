# The seconds of a handover

## The problem

At full size the handover made [the worst seconds of `crest`](the-grid-with-room.md#crest), and refused 77,000 members once each. The question was whether they wait for round trips, for bytes or for CPU.
**They wait for the new dealers' syncs.** [An earlier trace](a-handover-at-the-crest.md) found "no pause to speak of", because its simulated disks took no time.

## The floor

A trade is split for one committee, and a block of the next cannot count it. So a trade that the closing catches loses what it has spent, which is at most one batch's way to its block. It then needs one round trip for the refusal, and the same way again.
That is two saves without their waits for a beat. About 5% of the trades of a 10 s window are caught on the grid, so they set its p99. Any other trade loses one round trip at most.

## Where the time went

The small grid ran c989c740 with 64 pools of one core and two nodes, four gateways and 4,000 deals a second. These times are from its logs, in ms after the first node had the closing block.

| Step | The median | The 43rd of 64 | The last |
|---|---|---|---|
| A winner that sat before has the closing block | 26 | | 150 |
| A winner that was a standby has it | 110 | | 515 |
| A gateway has it, and refuses | 85 | | 108 |
| A winner votes. It could take a batch only a few syncs sooner | 306 | 352 | 794 |
| The first block is proposed, by arithmetic from a pause of 1,229 ms between the blocks' dates | About 1,000 | | |

The clients' machines were 65% idle and punctual. Beside 21 dead dealers the 43rd winner voted at 520 ms.
A list of every sync in simulated time showed what a winner did in those 200 ms, one sync after another.

| Between the closing block and the first ack | Syncs of a standby | Of a node that sat before | Does an ack need them? |
|---|---|---|---|
| The signing record and the watermark | 3 | 3 | No |
| Erasing the old epoch's secrets, which the next save waits for | | 4 | No |
| The new secrets, which now hold the shares | 4 | 4 | No |
| Dropping its own re-sharing, in two files | | 8 | No |
| The folder for key shares | 2 | 1 | Yes |
| The new round's log of spares, **for each gateway, under one lock** | 2 | 3 | Only its own gateway's |

So a sync took about 20 ms there. With 20 gateways, the last row alone is 40 to 60 in a row, on every dealer that keeps a spare. Most do just then, since the winners that are late have not signed.

A member's part is small. The refusal carries the committee, so it costs one round trip and 24 KB, or 8 KB with a hint. `BenchmarkANewCommittee` takes 2.7 ms with IFMA, of which the proof is about half. No back-off follows the first refusal.
A profile of 128 simulated nodes found little work at the closing: the largest part was 8 ms for each winner, to check its peers' new keys on their links.

## What was changed

1. **A winner takes batches before it saves what only its votes need.** The keys that open and acknowledge a batch were saved with its offer, and its shares follow from those and the ledger. It still votes only once the record and the secrets are durable, and nothing is erased later than it was.
   A late winner makes its keys at the closing, so it keeps the old order. `TestWinnersTakeBatchesBeforeTheyMayVote` cuts every node's power between the two.
2. **A log of spares is closed and opened outside the store's lock.** That also helps whenever a log is full, as beside dead dealers.
3. **A gateway cuts a batch as soon as the refused trades are back,** which it takes to be when seven eighths as many have come. That is one more batch for each gateway and epoch.

`TestSyncsInARowAtAClosing` has 10 seats of four nodes, eight gateways, four sites 30 ms apart and members 50 ms away. Every sync takes 20 ms of simulated time, and work takes none. It ran with `-crest-seats 10 -crest-rate 150`.
Each row adds one change, and has the median and the range of eight runs, in ms.

| Build | The median in calm | Of the caught trades | The slowest of those | The median in the next second | Caught, beside a dead third | The slowest there |
|---|---|---|---|---|---|---|
| Before | 318 | 851 (776 to 952) | 962 (902 to 1,140) | 414 | 860 (809 to 993) | 1,086 (952 to 1,142) |
| Batches before votes | 332 | 744 (663 to 780) | 918 (827 to 1,012) | 390 | 762 (699 to 816) | 964 (909 to 1,024) |
| Logs of spares outside the lock | 328 | 580 (485 to 629) | 756 (630 to 828) | 372 | 590 (550 to 678) | 766 (677 to 833) |
| The further cut | 308 | 557 (504 to 584) | 690 (609 to 741) | 349 | 548 (508 to 593) | 714 (613 to 903) |

The slowest caught trade now takes about two calm saves and a round trip. The third change's ranges overlap the second's. **None of this has run on the grid yet.**

**With disks that take no time, the third change gained nothing.** In those runs the refused trades were back 40 ms before a beat anyway, and in one trace the blocks were out of step for half a second afterwards. Its gain is between nothing and a beat, by where the closing falls.

## One machine gained nothing

These runs are of `crest` at 3% with 128 nodes and 4,000 clients, on 32 EPYC cores. It was cut to 23 s, so its notice was shorter than the whole workload's. Every deal was saved, with no violation.
The worst p99 was 3,763, 2,722 and 1,895 ms before the three changes, and 3,888, 1,731 and 2,670 after, in turn. The host took much CPU from the first pair.

Six more runs had [a trace](prototypes/trace-a-closing.patch). In the three that printed their time line, the 43rd winner took batches at 143 to 193 ms and voted at 206 to 258, and the first trades of the new epoch had their block at 460 to 640 ms. So the standstill is not the trouble there.
**From about 0.8 to 1.8 s, far fewer trades reached the gateways.** The nodes then took 20 to 24 cores, and the clients' one process had 3 to 6. It took 8 to 12 as soon as they fell back. So the clients were probably starved, and the slowest 1% spent 1 to 2 s between their first call and their last.

| In the 2 s after the closing | Core-seconds | The largest parts |
|---|---|---|
| The nodes | 34 | Deliveries 7.2, and signing new node keys for old links 4.6 |
| The clients | 10.5 | Splits 3.9, and checking the committee 2.5 |

The routine rekeys are spread over as long as the notice took, so on a young ledger they fall into just those seconds. To put them off for some seconds on any ledger with a notice is the next thing to try. It was not tried.

## Hearing

The office's lag rose from 0.4 s to 1.5 s at full size, and to 2.1 s on the small grid, for the last second of the old epoch. The cause was read from the code, and not timed.
Ex-dealers serve no grant, since they have no vote on a revocation. So every entry that is unread at the closing fails once, and is read by the vault from the new dealers, who then confirm its block. Later trades queue behind those.
The first change brings that forward, since it opens the term that answers. A watcher adds only the committee's 24 KB and its check, with its first trade of the epoch.

## Beside 21 dead dealers

The handover took 30 s there: 2 s of Drawing, 12 s of Keying, 6 s of Dealing and 11 s of notice. Keying must wait 7 s for the dead winners, and each phase takes several blocks, which then took over a second each. Saving goes on meanwhile.
**The long waits are the backlog's.** One run had a p99 of 22 s for the trades that were queued at the closing. Another had 80 s from the second after the deaths, long before its round was called, since it saved 4,200 of 6,000 a second and the busiest members bore all the shortfall.
`internal/net/failover` is the same in both builds. From the code, a closing doubles the wait of a queued trade: its gateway refuses it, sheds it when all come back at once, and it then goes to the end of its member's line. That was not reproduced or changed.

## Wrong guesses

- **That the members' CPU made the worst seconds at full size.** The load's machines were late at seconds 19 to 22, 36 to 38, 50 to 53 and 63 to 66, mostly the same ones, and the second spell began before the closing. That period suggests their own garbage collector, at 3 GB of heap. It was not confirmed.
- **That the winners' arithmetic mattered.** Their shares took under 5 ms at 10 seats, and did not show in the profile at 64.

## What was not built

| Option | Why not |
|---|---|
| The office pushes the committee to every watcher, so that none is refused | It is 4.8 GB, and every member's check at once, to save 50 ms of trades that are not the slowest. |
| Members split for the coming committee during the notice | Only this or overlapping epochs would spare the caught trades. It needs a sealed header that names that committee, and new builds of the members. |
| Several calls of a member may ask for the committee | A member's second trade in flight takes a further round trip if it has no hint. After a notice of 10 s, hardly any member with two in flight lacks one. |
| The signing record and the first files are made during the notice | That is two syncs of a first ack, and two of a first vote, which is not needed until a batch is certified. |
| A winner that lacks a column is woken as soon as it has it | It may now wait 250 ms more. Beside a dead third the others still make a quorum, and the simulation showed no wait for it. |

## What stands in the way

- A caught trade makes two saves. It gets shorter only as a save does.
- A winner that was a standby gets the closing block from its pool's dealer, once that has synced it, and must then sync it too. That was 110 ms against 26.
- On a real link, 24 KB is more than TCP's first window, so a quiet member's refusal may take two round trips. The lab's links cannot show that.
