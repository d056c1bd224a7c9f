# The check of version 2 on separate machines

## The question

Do the promises hold when the nodes have their own kernels, disks and network, and those fail for real? On one machine every loss of power is a file system that we shut down ourselves, every partition is a rule on a loopback,
and 128 nodes compete for 32 cores, so a late answer cannot be told from a starved one. Ordering, escrow, the watermarks and archives have all been replaced since the last check on separate machines, and archives have never met a true loss of power.

The smallest cluster that answers it has twelve VMs. Eight hold the nodes, with 8 of the 64 seats each: a larger share, beside 11 liars, would pass the 21 that may be faulty. Two hold the gateways, so that one can be lost. One holds a bucket, and one the clients and their record.

## Method

A model that wrote none of the system made and ran this check. [apart.py](../tools/verification/apart.py) is each machine's share of it, and prints the faults that must be struck from outside. The judges and their limits are those of [the earlier checks](earlier-checks.md#method):
the lab with its taps, and a cross-check that shares no code with it.

The VMs had AMD EPYC processors: 8 cores for each of vm-0 to vm-7 (128 nodes, 64 dealers) and for vm-11 (the clients), 4 for vm-8 and vm-9 (8 gateways), and 2 for vm-10 (Versity Gateway). The load was 1,000 trades a second of `siege`'s mix, with its reads, resends, cheaters and settlement.
18 nodes and four gateways lied from the third second to the end. Keys and watermarks were on the disk that loses power. Each VM of nodes was one operator. Seven archived to a folder on that same disk, and vm-7 to the bucket. A volume had 5,000 trades, and was dropped after 3 s in place of five minutes.

| Fault: its second, and how long | [`apart-during`](../tools/verification/runs/apart-during.timetable.json): each in a handover | [`apart-between`](../tools/verification/runs/apart-between.timetable.json) |
|---|---|---|
| Rounds are called | 16, 50, 80, 114, 148, 174 | 16, 32 |
| Wiped data folders | 17: two outgoing dealers | 58: two dealers |
| Old data folders | 16: two incoming dealers | 59: one dealer |
| vm-0 loses power | 52 for 7 | 74 for 7 |
| A VM is paused | 48 for 14, and 112 for 17 | 108 for 8 |
| vm-3's disk does 160 operations a second, for 16 nodes | 76 for 20 | 142 for 12 |
| One-way partition, 32 seats to 32 | 82 for 8 | 120 for 8 |
| Even partition | 117 for 9 | 90 for 9, with the gateways split too |
| The bucket loses power, and returns empty | 144 for 12 | 136 for 12 |
| Four gateways lose power | 149 for 12 | 157 for 10 |
| All nodes and gateways lose power | 186 for 8, frozen since the re-sharing began | 176 for 8 |

A VM's processes are stopped 3 s before its power goes, so that the taps' unsynced records can be put aside. It then makes an unsynced write, which must vanish.
The bucket keeps its power in the blackout: that store syncs nothing, and only the full five minutes make up for that.

## Every run

Each was played once.

### On one machine, with 16 dealers

These shared six cores, at load averages of 130 to 570.

| Run | Commit | Result |
|---|---|---|
| `one_machine.py during`, at 200 trades a second | eb1716c | **Failed.** An erasure was late (below). 31,669 of 37,028 trades got receipts, a handover took over 100 s, saving resumed 14.5 s after a partition, and nodes took over 30 s to start after the blackout. Nothing was lost or forked. |
| [rehearse.py](../tools/verification/rehearse.py) `apart-during`, beside that run | eb1716c | **Failed,** with all 42,999 saved and no violation. `sealed authority propose` said `unconfirmed` just after a closing block, which only two of the new dealers had yet confirmed. The script then called no more rounds. |
| `one_machine.py between` | bad3946 | Passed, with all 34,184 saved. |
| `rehearse.py apart-between` | About e946fbd | **Failed,** with no violation. Few blocks came from the slow disk on, nodes took up to 23 s to start after the blackout, and 28,871 of 39,967 got receipts. Saving resumed 14.5 s after a partition. We put that down to the cores, without tracing it. Folders had come to need a marker, so they took no drops. |
| `rehearse.py apart-during` | 5649caf | **Failed,** with all 42,999 saved and no violation. The one-way partition fell outside a handover. |

**P12 was missed in the first.** A dealer on the slow disk kept its keys for 7.3 s beside the closing block, against a limit of 5. That block was in its log for 7 s before the node announced the new committee, and the keys then went at once.
So the erasure most likely waited for the block's sync, which is [bug 106](bugs/106-erasure-waits-for-the-closing-block.md).

The judge crashed on the evidence of both failed runs. It now fails them instead. A proposal that fails still fails its run, but is tried again so that the rest is played.

### On VMs, at bad3946

**Neither run broke a promise, and both failed** on criteria of the check's own. [The reports](reports/verification/vms/bad3946) are kept. They took 42 core-hours.

- **`apart-during`: the bucket lacked 6 of its 248 lost files when the ledger came to rest.** That was 102 s after its return, and they came within 7 s more. P55 names no deadline, and that moment was an accident of the script. We wanted to put 180 s in its place.
  A second reader would not call that as strict, since it was chosen after a miss, so the judge now asks both. The bucket's server was busy throughout, as nodes that wait 3 s ask it a hundred times as often.
- **`apart-during`: one of the twins never proposed two blocks,** though it sat for 160. That was a defect of the lab. A twin is a copy of its node, it was given no archive, and a node that has dropped a volume does not start without one.
  In a small run with drops the twins made no double proposal before the fix, and 25 after it. The twins of the simulation still lack an archive.
- **`apart-between`: the unsynced write survived vm-0's first loss of power,** so that fault counts only as a kill. We do not know why. The script syncs each disk once the lab's own faults are over, 8 s earlier, and that may still have been running. It now logs when that ends.

The evidence of `apart-between` was 29 GB and filled the checker's disk. It was gathered again eight minutes later, from the same ledger at rest, with no fault played again. Two fifths of it were spare columns.

### On VMs, at 653d9eb

The seeds, workloads, timetables and sizes of the VMs were unchanged. The checker kept the evidence in memory, with swap. These runs took 26 core-hours.

**Neither broke a promise. `apart-between` passed, and `apart-during` failed one criterion:** the bucket again lacked some of its lost files, 7 of 260, when the ledger came to rest, 98 s after the bucket's return. Nothing was changed to cure that.

| | `apart-during` | `apart-between` |
|---|---|---|
| Reports | [Lab](reports/verification/vms/653d9eb/during.json), [cross-check](reports/verification/vms/653d9eb/during.crosscheck.json) | [Lab](reports/verification/vms/653d9eb/between.json), [cross-check](reports/verification/vms/653d9eb/between.crosscheck.json) |
| Honest trades, all saved, each at one position and rebuilt after the faults (P3, P5, P16, P17, P41) | 214,884 | 200,190 |
| Seals verified, and receipts verified offline (P1) | 1,633 and 746 | 1,708 and 746 |
| Acks found on the disks as a restart found them (P2) | 401,561 | 521,170 |
| Acks found in archives, counted once for each life of their node (P55) | 631,037 | 172,892 |
| Honest nodes, all with one order, and those of them audited (P4, P37) | 110 and 6 | 110 and 8 |
| The lab's reads, all answered and right, beside four lying gateways (P6, P7, P15, P56) | 21,125 | 19,605 |
| Strangers refused (P8) | 438, and one told `unconfirmed` | 383 |
| A grant held only in its range and time, and one signature decreed nothing (P8, P24, P40) | Yes | Yes |
| Stored shares, all valid (P9) | 420,229 | 967,975 |
| Trades attacked with 21 dealers of each committee, and none opened (P10) | 1,001 | 786 |
| Disks and traffic searched, with no secret or member found (P10, P11) | 8.9 and 1.0 GB | 26.8 and 1.0 GB |
| Slowest erasure of keys, and of key shares by either judge (P12) | 0.5 and 11.7 s | 0.5 and 10.4 s |
| Handovers, all finished, and the slowest (P13) | 6, and 34 s | 2, and 14 s |
| Saving resumed after the two partitions, and after the blackout (P18) | 1.7, 1.8 and 4 s | 1.0, 2.2 and 6 s |
| Crashes, false alarms and honest nodes locked out (P19, P29) | None | None |
| The lost archive was whole again after (P55) | 126 s | 53 s |
| Median wait, and slowest trade | 0.56 and 18.9 s | 0.32 and 14.2 s |
| Every fault took effect, and every unsynced write of ours vanished | Yes | Yes |

We also read the logs of the seven nodes with wiped or old folders. Each said `caught up` before `voting` (B16). The syncs after the lab's faults took at most 2 s, which does not support our guess at why an unsynced write once survived.

### On VMs, at 8c3702cd

The question is the same, since the system has changed since 653d9eb: do the promises still hold through true losses of power and partitions? The seeds, chosen beforehand, are 270811 for `apart-during` and 270812 for `apart-between`.
The scripts, workloads, timetables, limits and sizes of the VMs were unchanged. These runs took 23 core-hours, in 17 minutes.

**Neither broke a promise. `apart-between` passed, and `apart-during` failed one criterion:** one of its two pairs of twins never proposed two blocks, though it sat for 353. So that attack was weaker than the check demands. The run was not played again.

- That node, n31, had a seat only in the last committee, from second 209. It voted two ways from its first block, and was caught. The other pair made 21 double proposals, and the pairs of `apart-between` made 23 and 9.
- This is not the defect of bad3946, because the twin did start. It has to rebuild its index from its archive, which was the bucket, still refilling. Its files' times show the index written by second 216, and its watermark written as late as 249.
- The load ended at second 215. About 300 blocks followed, so the seat should have had some four more turns. We later traced the miss to the order in which the lab copied the node's files ([bug 257](bugs/257-a-twin-waited-for-its-archive.md)).

**The lost bucket was whole before the ledger came to rest, in both runs.** `apart-during` had missed that twice. Its 260 files now took 66 s in place of 126, with the blackout in between, after the fix of [bug 241](bugs/241-siblings-refilled-the-same-files.md).
`apart-between` took 53 s as before, for 270 files in place of 210. Each figure is from one run, on different seeds and VMs.

| | `apart-during` | `apart-between` |
|---|---|---|
| Reports | [Lab](reports/verification/vms/8c3702cd/during.json), [cross-check](reports/verification/vms/8c3702cd/during.crosscheck.json) | [Lab](reports/verification/vms/8c3702cd/between.json), [cross-check](reports/verification/vms/8c3702cd/between.crosscheck.json) |
| Honest trades, all saved, each at one position and rebuilt after the faults (P3, P5, P16, P17, P41) | 215,728 | 200,696 |
| Seals verified, and receipts verified offline (P1) | 1,975 and 779 | 1,730 and 733 |
| Acks found on the disks as a restart found them (P2) | 450,564 | 419,655 |
| Acks found in archives, counted once for each life of their node (P55) | 664,676 | 163,160 |
| Honest nodes, all with one order, and those of them audited (P4, P37) | 110 and 8 | 110 and 7 |
| The lab's reads, all answered and right, beside four lying gateways (P6, P7, P15, P56) | 21,406 | 19,843 |
| The cross-check's reads straight after a receipt, none wrong (P6, P7) | 343 right, 2 told `overloaded` | 330 right, 1 told `unavailable` |
| Strangers refused (P8) | 410 | 401 |
| A grant held only in its range and time, and one signature decreed nothing (P8, P24, P40) | Yes | Yes |
| Stored shares, all valid (P9) | 388,848 | 964,709 |
| Trades attacked with 21 dealers of each committee, and none opened (P10) | 1,001 | 822 |
| Disks and traffic searched, with no secret or member found (P10, P11) | 7.9 and 0.9 GB | 21.4 and 0.7 GB |
| Slowest erasure of keys, and of key shares by either judge (P12) | 0.7 and 10.6 s | 0.5 and 10.4 s |
| Handovers, all finished, and the slowest (P13) | 6, and 35 s | 2, and 13 s |
| Saving resumed after the two partitions, and after the blackout (P18) | 2.4, 1.3 and 4 s | 1.4, 1.4 and 6 s |
| Crashes, false alarms and honest nodes locked out (P19, P29) | None | None |
| The lost archive was whole again after (P55) | 66 s | 53 s |
| Median wait, and slowest trade | 0.44 and 20.3 s | 0.34 and 18.7 s |
| Longest row of lying proposers | 4 turns, in 0.77 s | 4 turns, in 0.45 s |
| Every fault of the timetable took effect, and every unsynced write of ours vanished | Yes | Yes |
| Each pair of twins proposed two blocks | **No:** one of two | Yes |

We again read the logs of the seven nodes with wiped or old folders. Each said `caught up` before `voting` (B16).

### On VMs, at 4e1e7339

The fix of [bug 255](bugs/255-a-fast-link-passed-for-narrow.md) changed how a node fetches what it missed. Do the promises still hold through true losses of power and partitions?
The seeds were again 270811 and 270812, and the scripts, workloads, timetables, limits and sizes of the VMs were unchanged. These runs took 26 core-hours, in 19 minutes.

**`apart-between` passed. `apart-during` failed the criterion of one order (P4), because two of the 110 honest nodes did not supply their whole order when asked.** There was no fork, loss or wrong answer. The run was not played again.

- **What happened.** `sealed log` ended with `unavailable` for n7 at second 284, and for n23 at 294. The judge compares hashes of what was printed, so a short order counts as another order. Each node's log shows that a read of seals from the bucket ran out of time, for volumes 1 and 0.
- **Their order was right.** We asked both once more at second 585, on the same ledger at rest, and each gave the hash of the other 108. That is a diagnosis, and the verdict stands. The lab's own check had no violation.
- **The bucket was whole, but slow.** It had its lost files again by second 238. From 265 to 303, ten nodes of vm-7 logged 29 reads that ran out of time, and that warning is rate-limited. 27 were of seats' files. The cross-check begins to rebuild every trade at the moment when the orders are asked for, so that was most likely the load.
- **`sealed log` never repeats such a read.** A node gives its archive 5 s (`coldTimeout`), and then says to ask again in a second. `follow.Persist` repeats a request only until 5 s after it first asked (`linkPatience`). So one read that runs out of time uses up all the patience, and ends the walk. `sealed audit` walks the same way. We found this by reading the code. **It is not fixed, and has no test.**
- **We do not know why it showed only now.** The bucket's VM lost 15% of the CPU time that it wanted to its host, against 4% in the same run of 8c3702cd. Both figures cover the whole run. That walk does not use the code that bug 255 changed. Gateways use its package, and we did not measure whether they now ask for more at once.

**Every pair of twins proposed two blocks.** That does not explain the miss of 8c3702cd: the same seed gave other liars, and this time no twin of `apart-during` had the bucket as its archive.

The slowest trade of `apart-during` took 9 s longer than before. The last re-sharing began earlier, so the nodes were frozen for the blackout from second 178 in place of 184, which accounts for 6 s.

| | `apart-during` | `apart-between` |
|---|---|---|
| Reports | [Lab](reports/verification/vms/4e1e7339/during.json), [cross-check](reports/verification/vms/4e1e7339/during.crosscheck.json) | [Lab](reports/verification/vms/4e1e7339/between.json), [cross-check](reports/verification/vms/4e1e7339/between.crosscheck.json) |
| Honest trades, all saved, each at one position and rebuilt after the faults (P3, P5, P16, P17, P41) | 215,728 | 200,696 |
| Seals verified, and receipts verified offline (P1) | 2,025 and 753 | 1,689 and 720 |
| Acks found on the disks as a restart found them (P2) | 409,312 | 427,189 |
| Acks found in archives, counted once for each life of their node (P55) | 633,895 | 158,923 |
| Honest nodes that gave the one order when first asked, of 110, and those audited (P4, P37) | **108,** and 8 | 110 and 7 |
| The lab's reads, all answered and right, beside four lying gateways (P6, P7, P15, P56) | 21,406 | 19,843 |
| The cross-check's reads straight after a receipt, none wrong (P6, P7) | 318 right, 1 told `overloaded` | 317 right, 1 told `unavailable` |
| Strangers refused (P8) | 410 | 401 |
| A grant held only in its range and time, and one signature decreed nothing (P8, P24, P40) | Yes | Yes |
| Stored shares, all valid (P9) | 447,438 | 961,735 |
| Trades attacked with 21 dealers of each committee, and none opened (P10) | 1,001 | 857 |
| Disks and traffic searched, with no secret or member found (P10, P11) | 6.6 and 0.9 GB | 22.3 and 0.8 GB |
| Slowest erasure of keys, and of key shares by either judge (P12) | 0.5 and 10.6 s | 0.5 and 10.5 s |
| Handovers, all finished, and the slowest (P13) | 6, and 34 s | 2, and 14 s |
| Saving resumed after the two partitions, and after the blackout (P18) | 1.8, 0.9 and 5 s | 1.1, 1.1 and 6 s |
| Crashes, false alarms and honest nodes locked out (P19, P29) | None | None |
| The lost archive was whole again after (P55), which was before the ledger came to rest | 81 s | 48 s |
| Median wait, and slowest trade | 0.46 and 29.5 s | 0.40 and 22.0 s |
| Longest row of faulty proposers | 4 turns, in 0.43 s | 3 turns, in 0.63 s |
| Every fault of the timetable took effect, and every unsynced write of ours vanished | Yes | Yes |
| Double proposals by each pair of twins | 15 and 13 | 3 and 19 |

We again read the logs of the seven nodes with wiped or old folders. Each said `caught up` before `voting` (B16).

### On VMs, after the last change (daceb980)

Since 4e1e7339, [bug 256](bugs/256-one-slow-read-ends-a-walk.md) has been fixed, and the rules for overload, for proofs of the tip and for refilling an archive have changed. Do the promises still hold through true losses of power and partitions?
The seeds, new and chosen beforehand, are 270821 for `apart-during` and 270822 for `apart-between`.
The workloads, timetables, limits and sizes of the VMs were unchanged. These runs took 62 core-hours, in 25 minutes, of which the cluster stood idle for about ten.

**Both passed.** The first `apart-between`, below, has no verdict, because its cluster was given back before the judges ran. It was played again on a new cluster with the same seed: all 199,825 honest trades were saved, no read failed, and [no judge found a violation](reports/verification/vms/daceb980/between.json). Keys were erased within 0.5 s, and key shares within 10.4 s.

The first play's load and faults were played to the end. The load's last log lines show 199,184 trades saved and none failed. All 281 trades of the cross-check got receipts, and of its reads 280 were right and one was told `unavailable`.
Every unsynced write of ours vanished, the bucket had its 259 files again after 54 s, and no log has a panic. Its order, disks, secrecy and erasure were not checked, and that evidence went with the VMs.

| | `apart-during` |
|---|---|
| Reports | [Lab](reports/verification/vms/daceb980/during.json), [cross-check](reports/verification/vms/daceb980/during.crosscheck.json) |
| Honest trades, all saved, each at one position and rebuilt after the faults (P3, P5, P16, P17, P41) | 214,925 |
| Seals verified, and receipts verified offline (P1) | 1,731 and 632 |
| Acks found on the disks as a restart found them (P2) | 373,973 |
| Acks found in archives, counted once for each life of their node (P55) | 586,649 |
| Honest nodes that gave the one order when first asked, of 110, and those audited (P4, P37) | 110 and 5 |
| The lab's reads, all answered and right, beside four lying gateways (P6, P7, P15, P56) | 21,324 |
| The cross-check's reads straight after a receipt, all right (P6, P7) | 198 |
| Strangers refused (P8) | 439 |
| A grant held only in its range and time, and one signature decreed nothing (P8, P24, P40) | Yes |
| Stored shares, all valid (P9) | 424,923 |
| Trades attacked with 21 dealers of each committee, and none opened (P10) | 1,001 |
| Disks and traffic searched, with no secret or member found (P10, P11) | 7.5 and 0.9 GB |
| Slowest erasure of keys, and of key shares by either judge (P12) | 3.5 and 13.8 s |
| Handovers, all finished, and the slowest (P13) | 6, and 33 s |
| Saving resumed after the two partitions, and after the blackout (P18) | 2.2, 1.3 and 3 s |
| Crashes, false alarms and honest nodes locked out (P19, P29) | None |
| The lost archive was whole again after (P55), which was before the ledger came to rest | 70 s |
| Median wait, and slowest trade | 0.65 and 25.7 s |
| Longest row of faulty proposers | 4 turns, in 0.36 s |
| Every fault of the timetable took effect, and every unsynced write of ours vanished | Yes |
| Double proposals by each pair of twins | 4 and 12 |

- **Erasure came closer to its limits of 5 and 15 s than in the last three checks.** The lab's slowest dealer was on vm-3, and its committee retired just as that disk was slowed. That fits [bug 106](bugs/106-erasure-waits-for-the-closing-block.md). We did not trace the cross-check's 13.8 s, in a later handover.
- **The run does not test the fixes of bugs 256 and 257.** No node logged a read that ran out of time after the blackout, and neither twin had the bucket as its archive.
- **The clients' VM lost up to 72% of its CPU time to its host.** So the load was sent 0.9 s late at the p99, and the cross-check made 198 trades in place of 319.

We again read the logs of the seven nodes with wiped or old folders, in both runs. Each said `caught up` before `voting` (B16).

A model that wrote neither read e7c957a7 and 0c10c7d4, which change the checks. Both leave them at least as strict, since neither touches a judge, limit, seed or workload.
The first makes twins propose more surely, and its older test keeps its assertion and its 30 s. The second restores the archive's label only after all that its scene requires.
Later scenes then depend on that archive too, but no longer run beside one without a label, which none of them required.

## Not checked here

- Deals, the office, the agent, anchors, rosters, the consortium's decrees, upgrades and overload. [The promise check](../promise-check/README.md) has most of those, on one machine.
- Full disks, wrong clocks and reading from 22 dealers, which `one_machine.py` has. Flipped bits and stolen keys.
- The peak rate, 600 nodes, and a client for each controller. A pool shared a VM, so standbys fetched mostly from their own machine.
- A lost disk that takes the node's key with it, more than one lost archive, and a bucket that loses only its latest writes.
