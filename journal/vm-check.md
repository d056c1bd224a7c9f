# Checking node keys and recovery on separate machines

Node keys, the signing record, the scrub and the mending of damaged disks were all new, and had met only a simulated loss of power. A model that wrote none of them ran them on VMs.
[earlier-checks.md](earlier-checks.md#the-latest-check) has the result. These are all the runs. Each was played once. The first two sections took 85 core-hours. The next two, by a second checker, took 81, and the one after, by a third, took 35. Those of 06281e3, by a fourth, took 44, and those of 256fedf, by a fifth, 41.

## Two ledgers under one timetable (803cff0)

Bit flips cannot share a run with the lab's audit of disks, whose copies are hard links to the very files that are damaged. So two ledgers ran side by side, each with 128 nodes on 16 four-core VMs,
four gateways, and 2,000 trades a second of `siege`'s mix for 160 s. A node's key file was on the disk that loses power. Logs were kept off it, so that no alarm could vanish.

| Second | Both ledgers | `liars` alone | `rot` alone |
|---|---|---|---|
| 2 | | 11 dealers and two gateways lie from here on | |
| 16 | A handover, in which two incoming dealers are rolled back and two outgoing ones wiped | | |
| 26, 61, 110 | | | A bit flips in a file of most nodes: 290 in all, in eight kinds of file |
| 30 | | | A dealer's key file is deleted, and it is reset at 38 |
| 48 | A handover. 16 nodes are frozen in it, and lose power at 55 | | |
| 66 | A handover, with 16 nodes paused from 64 to 75 | | |
| 84 | A handover, with the nodes split evenly from 85 to 93 | | |
| 103 | 32 nodes lose power | | |
| 118 | A handover. All nodes are frozen in it. They and the gateways lose power at 126, until 130 | Frozen as re-sharing begins | Frozen as the winners rekey |
| 142 | A handover | | |

A VM left an unsynced write before each loss of power, and all 52 vanished. The limits were those of the earlier checks, but the script that applies them was written after the runs.
It was not rehearsed on one machine, which was too busy.

**Both runs failed as first judged,** for two reasons.

1. **`sealed log` broke off, on 152 of 245 honest nodes.** Their outputs differed, which looked like a fork. Run again, the failures had exit code 1 and `no link: EOF`. The check asks 64 nodes at once, each command
   now surveys every node, and a node keeps 32 links with strangers. So the commands displaced each other, and a walk gave up at its first lost link. `sealed audit` shares that code.
   Asking fewer at once would have hidden it, and any other limit on strangers can be reached too. A walk now asks again for up to 5 s. The checker wrote that fix.
   With it, the same nodes, asked 64 at once, all gave one order. A flood of strangers that lasts can still stop a walk.
2. **The lab reported 20 million exposed secrets in `liars`.** A late winner has no storage or delivery key, and the lab searched for those zeros. The lab's own author had
   already made it skip zeros, in a later commit. With that one line, the same evidence has no violation.

Two things were noticed and left. After the blackout, two undamaged nodes warned that they `wrote secrets files again`, most likely because the power failed between a file and its twin.
And 20 nodes in `rot` logged that `the disk cannot read some records`, though bits were only flipped. The runbook sends an operator to the disk's cable for that.

## 600 nodes through two handovers (ec6e5c1)

The set-up is that of [performance.md](../docs/performance.md). A slip in our script started 24 of the 64 VMs about half a minute late, before the founding could begin. The load came after all were ready.

| | Before node keys, 5be602e | [Now](reports/many-machines/handovers-600-3.json) |
|---|---|---|
| Pause at each handover | 206 and 178 ms | 271 and 216 ms |
| p50, and the worst window's p99 | 316 and 2,211 ms | 277 and 874 ms |
| CPU a trade: dealers, standbys, gateways, clients | 2,584, 2,318, 853 and 1,141 µs | 2,473, 2,655, 824 and 1,179 µs |
| Settlement's lag | 910 ms | 856 ms |
| Half of the nodes have rekeyed, after the closing block | | 7.8 and 7.9 s |
| All 600 have | | 34.7 and 35.9 s |

These are single runs on different VMs, so neither the better p99 nor the standbys' 15% more CPU can be put down to the code. [rekeys](../internal/lab/rekeys/main.go) takes the last two rows from the blocks.
The handovers were 27 s apart, so the second began before the last rekeys of the first were in. We did not find out why the slowest took over two of the 15 s periods at which a node picks a dealer.

## The same timetable after the last fixes (95793de)

The scripts, seeds, times and limits were unchanged. Every trade was saved, every honest node gave one order, and `sealed log` did not break off. **Both runs failed as first judged,** for four reasons.
[The reports](reports/verification/vms/95793de) named `later` are of the same ledgers four minutes on, with no fault played again.

1. **Rekeys were slow, which is a defect of the system.** Ten nodes of `rot` were overdue 182 s into the run. None was behind, and all had rekeyed 51 s after the last draw's handover. In other rounds the last took up to 77 s.
   A node left a dealer before that dealer's turn to propose had come. [Node keys](node-keys.md) has the fix, b0394ac, which came after this run.
2. **The eight nodes of one VM in `liars` fell up to a minute behind, which is a weakness of the system.** At 182 s four were 150 to 190 blocks behind and overdue, and five honest ones still lacked columns when their logs were read.
   The slowest caught up 84 s after its restart, nearly a minute after the load had ended. Every trade was saved meanwhile.
   - *What kept them behind.* Both nodes of a seat share a VM in this layout, so neither had a copy of a missed column for the other, and each rebuilt it from 22 others. After the blackout they rebuilt 9,674 columns, where the other 15 VMs rebuilt 0 to 1,909,
     and used 431 s of CPU against 225 to 318. A drawn node skips the usual queue for repairs, and draws came every 18 to 34 s. They also fetched over 9,000 false columns in the run, since a liar is avoided for only 5 s.
   - *What began it* is not known. They were fetching columns from the first handover on, when the lab restarted one of them, and ever more from the partition on. Its host took 117 s of CPU from it, but took more from three VMs of that ledger that kept up.
     In `rot`, the two VMs that lost the most (371 and 300 s) also rebuilt the most columns, and their slowest node needed 25 s.
   - At 803cff0 the slowest node caught up in 18 s. Dealers have since come to ask for columns in a random order, and one run cannot say whether that matters. It resembles [the eight nodes that stayed behind](catch-up.md#eight-nodes-that-stayed-behind), except that these recovered. [The fetcher](fetcher.md#the-machine-that-fell-behind) has a later look at its cause.
3. **The lab found retired secrets and replaced keys in `liars`, which is a defect of the scripts.** They copy the disks without making sure that the ledger is at rest. Three refreshes ran from 213 to 244 s, as the eight came back; the logs do not say who asked for them.
   So the lab held copies from epoch 9 against a ledger in epoch 12, and called the sitting dealers' secrets retired. On copies taken at rest it found no violation. Those hold the record of the whole run, in which the slowest erasure took 11.4 s.
4. **The blackout in `liars` missed the re-sharing, which is also a defect of the scripts.** They wait 6 s for it to begin, and that round was still waiting for its last winners' keys. So 15 of the 16 VMs were frozen in the phase before, which the script calls "outside a handover".
   This run therefore does not show a loss of all power during a re-sharing. That of 803cff0 does.

The lab's `boaster` ended locked out and overdue, as a liar that spends its rekeys does. In `rot`, 37 nodes again blamed the disk for flipped bits.

## 600 nodes again (95793de)

Fetching, the gateway's limits and the rules for blocks had changed, so `two_handovers` was played once more. It met its limit of 2 s and broke no promise, and it was slower in every figure of waiting and CPU.

| | ec6e5c1 | [95793de](reports/many-machines/handovers-600-4.json) |
|---|---|---|
| Pause at each handover | 271 and 216 ms | 532 and 308 ms |
| p50, and the worst window's p99 | 277 and 874 ms | 376 and 1,320 ms |
| CPU a trade: dealers, standbys, gateways, clients | 2,473, 2,655, 824 and 1,179 µs | 2,826, 2,960, 979 and 1,352 µs |
| Reads that failed | 0 of 148,945 | 0 of 148,947 |
| Settlement's lag | 856 ms | 2,247 ms |
| All 600 have rekeyed, after the closing block | 34.7 and 35.9 s | 37.7 and 29.4 s |

CPU a trade rose by 11 to 19% in all four roles, the clients included, and the load itself ran later (73 ms against 21 at p99). That suggests slower VMs, but two single runs on different VMs cannot clear the code.

## The timetable with the fix for slow rekeys (b0394ac)

**One step was replaced before the run.** The scripts copied the disks of `liars` at a fixed moment, although [the lab](../docs/lab.md#what-is-checked) needs copies from 15 s or more after the last change of committee.
The copy now waits until there has been no block for 15 s, and every node has the last block and its columns. The run fails if that has not happened by 300 s, or if the epoch changes during the copy.
Who is overdue, behind or short of columns is still judged from 182 s, and erasures are timed on the nodes as they happen, so a later copy excuses neither. Only the lab's own check of `liars`, with its search for leftover keys, comes later.
Here the ledger was at rest when first asked, at 215 s. The checker wrote this step. A second reader found it as strict: erasure is timed on the spot whenever the copy is taken, and the run now also fails if the ledger never comes to rest. All seeds, workloads, limits and times of faults were unchanged.

**`rot` passed, and `liars` failed as first judged, for one reason.** The lab found no violation in either, and no honest node was overdue, behind or short of columns. [The reports](reports/verification/vms/b0394ac) are kept.

**The blackout in `liars` again missed the re-sharing, which is a defect of the scripts.** They freeze the nodes when re-sharing begins, or else 6 s after the round is called. A handover waits 7 s for a winner that offers no keys.
Since ff85e99, which came after the first check, the lab's `boaster` never offers any. It won a seat in that round, and the logs show 63 of 64 winners with keys. So whenever the boaster wins, the freeze cannot come late enough.
All 16 VMs lost power in that wait, and the handover finished 12 s after they restarted. One cure is to call that round a few seconds earlier. That changes the timetable, so it was not tried.

**Rekeys are mostly quicker, and still slow.** These are the seconds from a round's closing block to its last rekey, in single runs on different VMs. Faults fall within all but the last round, and the nodes that fell behind lengthen the times of `liars` at 95793de.

| Round | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| `liars`, 95793de | 29 | 62 | 75 | 93 | 71 | 83 |
| `liars`, [b0394ac](reports/verification/vms/b0394ac/liars.rekeys.json) | 24 | 55 | 43 | 53 | 25 | 46 |
| `rot`, 95793de | 48 | 46 | 74 | 77 | 49 | 51 |
| `rot`, [b0394ac](reports/verification/vms/b0394ac/rot.rekeys.json) | 32 | 46 | 77 | 64 | 34 | 37 |

In `rot`, round 6's last rekey was ordered at 178 s, under 4 s before the judgement, so another run could still find a node overdue. Round 7's last came 37 s and over 120 blocks after its handover, which is more than one round of turns.
A likely cause is that a node signs no rekey while its last is pending, so the waits add up when draws are 9 s apart. We did not confirm that.

**No VM fell behind, but nothing was done to cure that.** After the blackout every node had caught up within 10 s of its restart, and no VM of `liars` rebuilt more than 783 columns, against 9,674 before.
The hosts were quieter: they took at most 37 s of CPU from a VM of that ledger, where the VM that fell behind had lost 117 s.

A slow restart put every fault from the pause on about 1.6 s late. In `rot`, 29 nodes again blamed the disk for flipped bits.

## The timetable after ordering, fetching and the gateway were rebuilt (06281e3)

Since b0394ac the rules of ordering, the fetcher, the gateways' beat and reserve, the members' transport and the proofs of committees had all been replaced. A model that wrote none of them played the same timetable once.
Two flags keep it the same test under the lab's new defaults: `layout --whole-pools` and `check --unmetered`. No seed, workload, time or limit changed. [The reports](reports/verification/vms/06281e3) are kept.

**`rot` passed. `liars` broke no promise and failed, for the same reason as at b0394ac.** The round of 118 s was still waiting for winners' keys at 124 s, when the scripts freeze the nodes in any case.
After the restart it went on with 61 of 64 winners. We left the script and its verdict as they were, and added the blackout below.

| Single runs, on different VMs | `liars`, b0394ac | `liars`, 06281e3 | `rot`, b0394ac | `rot`, 06281e3 |
|---|---|---|---|---|
| Median wait | 411 ms | 289 ms | 381 ms | 261 ms |
| Slowest trade | 15.6 s | 16.2 s | 28.6 s | 21.0 s |
| Saving resumed after the blackout | 7 s | 4 s | 9 s | 6 s |
| Slowest round of rekeys | 55 s | 41 s | 77 s | 32 s |

The list of promises lacked the new parts, and gave two promises the tag P24. The version is now under P28, and P31 to P35 are new. The timetable was not made for them, so this is all that it shows:

| Promise | What was seen |
|---|---|
| The version (P28) | It stayed at 1, and no log has `too_old`. No upgrade was tried. |
| Proofs of committees and pins (P30) | All 559 receipts of the outside members verified offline, and none with a changed position did. Their committee's proof took 7,240 characters in epoch 1, and 17,500 in every later epoch. `sealed committee` agreed with `sealed handovers` on the four epochs that we compared in each ledger, and `sealed audit` passed on one node of each. A member saved a trade with a damaged checkpoint, and with that of epoch 1. |
| Ordering (P31) | No fork. With 11 liars and no other fault, from 3 to 15 s, no second's p99 was over 0.8 s. The workload predates `locker`. |
| Frames (P32) | The load used the SDK's default transport, beside two lying gateways, and no read failed. Its controllers share clients, so keeping to one gateway was not tried. |
| The beat and the reserve (P33) | Every position had 43 acks, and every honest ack in `liars` was backed on disk, with 32 nodes down as well. |
| The fetcher (P34) | No node was behind or short of columns at the end. The links were wide. |
| Waits in the log (P35) | In the further blackout all eight gateways logged their wait for acks after 10 s. When the load of `liars` ended, its dealers waited up to 60 s for certificates, and named only the two lying gateways. |

**The logs blamed honest nodes in two ways.** We held every line that begins `refused` against the list of liars. 13,790 named a liar and its lie, and 55 reported no lie at all:

- 54 said `refused a receipt`, with `context canceled`. A gateway that has just restarted must fetch an old receipt's committee, and it took the withdrawal of its own question for the dealer's fault.
- One said `refused a proposed block`, because the dealer's ledger had already passed that height.

Neither changed an answer, but an operator who follows `sender` would have accused the wrong utility. Both are fixed, after this run.

### A further blackout, during the re-sharing

No check had cut all power in a re-sharing since 803cff0. So both ledgers, with their liars and their history, took 50 s more of the same mix under new seeds. A round was called at 8 s.
Each VM froze its nodes 0.1 s after one of them began to re-share, with no deadline, and all 32 did so at 10 or 11 s. Nodes and gateways lost power at 27 s, and started again at 31 s.

Both handovers finished by 36 s. All 199,836 new honest trades were saved, the slowest after 32 s, and all 661,176 earlier positions were still there. The 19,750 reads were right, the honest nodes had one order,
and `sealed settle` rebuilt every position. The outside members' 559 trades passed every check again.

**The lab's check of this run failed twice, through the checker's mistakes.** The run was not repeated, and both verdicts are kept.

1. We had started no settlement beside the load, and had not told the check who was lying. It reported every trade as unsettled, and the liars as honest processes that misbehaved.
2. Told both, it found two trades on each ledger that nobody had sent. Their positions are those of the two that we had just saved by hand, to try the checkpoints. It also said that the lies had not been applied, since their records were those of the first run.

So this run did not compare settlement during the load with what was sent, and it did not look at disks, erasure or secrecy.

## The timetable after the last fixes (256fedf)

**One step was replaced before the run.** The blackout of `liars` had missed the re-sharing in three checks, through no fault of the system. In the logs of 06281e3, a called round reached its re-sharing in under 2 s if every winner offered keys promptly,
and in 6 to 9.3 s otherwise. The scripts waited 6 s. Three cures were weighed:

| Cure | Verdict |
|---|---|
| Let the freeze wait until the power fails | It gains 2 s, which is too little. |
| Move the blackout later | It shifts the last round and the times of P18, in both ledgers. |
| Call that round of `liars` at 112 s instead of 118, or as soon after as the revocation of 110 s is ordered | Chosen. The freeze keeps its deadline, and all 16 VMs must still be frozen in a re-sharing. |

That is no milder: the round comes sooner after 32 nodes have restarted, and the ledger may stay frozen for longer. No other seed, time, rate or limit changed. The check of the further blackout was mended too:
it had put all machines' records of the lies into one, of which the lab reads only the first. The checker wrote both changes. A second reader checked them before the run, and found nothing milder.

**Both runs passed, and so did the further blackout on both ledgers.** Each was played once, and [the reports](reports/verification/vms/256fedf) are kept.

**The re-sharing that the blackout struck was not the one that we expected.** In `liars`, round 5 closed only at 105 s, and a refresh followed it. The round that we called at about 114 s waited behind that refresh.
All 16 VMs froze within 0.3 s of the start of the refresh's re-sharing, at 117.4 s. It closed at 136 s, after the restart, and round 6 at 143 s. The criterion has always been any re-sharing, and the old script would have caught this one too.
So this run does not show that the earlier call cures the miss. The further blackout did strike a draw's re-sharing, on all 32 VMs, but its check does not look at disks or secrecy.

| Single runs, on different VMs | `liars`, 06281e3 | `liars`, 256fedf | `rot`, 06281e3 | `rot`, 256fedf |
|---|---|---|---|---|
| Median wait | 289 ms | 347 ms | 261 ms | 318 ms |
| Slowest trade | 16.2 s | 32.6 s | 21.0 s | 20.6 s |
| Saving resumed after the partition | 2 s | 3 s | 2 s | 3 s |
| Saving resumed after the blackout | 4 s | 6 s | 6 s | 6 s |
| Slowest round of rekeys | 41 s | 43 s | 32 s | 46 s |

`liars` was frozen 6.6 s longer than before, which explains only part of its slowest trade. Both medians rose by a fifth. The hosts took up to 20% of the load's machines in their busiest windows, and we did not measure the nodes' machines, so these runs neither blame nor clear the code.

In the further blackout both handovers finished at 36 s, 5 s after the restart. All 199,836 new honest trades were saved, the slowest after 38 s, and all 658,199 earlier positions were still there. The 19,750 reads were right.

**The logs no longer blame honest nodes.** All 22,892 lines that begin `refused` name a liar. `sealed audit` passed on one node of each ledger, and `sealed committee` agreed with `sealed handovers` on every epoch.
A member again saved a trade with a damaged checkpoint, and with that of epoch 1. In `rot`, 25 nodes still logged that the disk cannot read some records, though bits were only flipped.

The list of promises covered the requirements, but lacked four promises of the guides: an untrusted assembler of genesis with a fair draw of the founders (P36), the audit (P37), and, under P38, no hidden debts and the agreement of the two clients. Each already had tests.
