# Earlier checks of the promises

This page has the checks before [that of 356b2db](check-of-356b2db.md).

## While the numbered bugs were fixed

A model that wrote no fix ran [the promise check](../promise-check/README.md), at 16 dealers unless the table says otherwise. Each seed was played once, and no run lost a trade or forked.

| Commit | Seed | Scenes | Trades saved | Broken |
|---|---|---|---|---|
| 1724c7b, before the fixes | 270105 | The first 36 | 135,151 | Reading from 22 dealers ([bug 89](bugs/89-dealers-that-were-away.md)), and a revoked grant that was served (bug 7) |
| 2770347 | 270106 | The first 36 | 152,144 | Bug 89, and two log lines in the wrong order (bug 107) |
| 5459e09 | 270107 | The first 36 | 127,723 | Bug 89 |
| 121387f | 270108 | The first 36 | 130,975 | Bug 89 |
| 121387f | 270109 | New ones, at 7 dealers | | None |
| ab4263e | 270110 | New ones | | P18 ([bug 111](bugs/111-slow-to-resume-after-a-missed-draw.md)) |
| 1724c7b, as a control | 270111 | New ones | | Bug 111 |
| de6901c | 270112 | All 44 | 293,905 | Bug 111, and P19 by a fault of the check's own (bug 113) |
| About b771cb6 | 270113 | All 44 | | No verdict: the machine was stopped near the end |
| 555d518 | 270114 | All 44 | 280,171 | Bug 111. Its reader also found [bug 133](bugs/133-liars-sign-for-bad-shares.md) |
| 000aee0 | 270115 to 270117 | All 44, in three parts | 181,915 | None |
| 000aee0 | 270118 | The seven `few-…`, at 64 dealers | 8,522 | None |
| 9bdd797 | 270119 to 270121 | The first 36, in three parts, run by an author of fixes | 133,353 | None |
| 9bdd797 | 270122 | All 44 | 256,532 | None. On a full machine 670 calls returned 1 to 6 s after their deadline, which is within the check's slack for P19 |
| 8763582 | 15601 to 15605 | The two `few-…-in-handover`, at 7 dealers | | None. In one run a block took about 55 s with no fault, at a load average of 370 |
| a873f3a | 270123 and 270124 | 25 of the 44 | 141,519 | None |
| a873f3a | 270125 | The other 19 | | P19 ([bug 158](bugs/158-calls-outlive-their-deadline.md)). It was stopped before its final evidence, so it has no verdict on order or loss |
| a873f3a | 270126 | The seven `few-…`, at 64 dealers | 8,989 | None |
| 6ccef66 | 270127 | All 44 | 309,279 | None by the judge. At a load average of up to 1,630, 2,710 calls returned 1 to 7 s late (bug 158), and saving paused for up to 35 s beside f pools that were down, which was not traced |

The records of seeds 270108 to 270113 were not kept. On 5459e09 [OrderingUnscriptedLiars](ibft-tests.md) also passed 1,000 new seeds, and `make search` passed 2,296 new trials in ten minutes. On 9bdd797 they passed 1,000 more seeds and 742 more trials.

### At full size, on a shared machine

These runs shared their 32 cores with other work, at mean load averages of 175 to 1,100. Each was played once, and **each failed**. [The method](#method) asks for an idle machine.

| Commit | Run | What failed | Loss and order |
|---|---|---|---|
| 6ccef66 | `during` and `between` | The first handover took over 100 s, so the script stopped before its checks | No verdict |
| 1724c7b, as a control | `during` | The same, with twice the receipts | No verdict |
| 6ccef66 | `siege`, 600 nodes, scale 0.01 | 10,232 of 23,105 trades got receipts | No violation |
| 6ccef66 | `handover`, 600 nodes, scale 0.01 | 14,330 of 23,040 got receipts. A settlement that followed the ledger had stalled when the lab ended it | A fresh settlement gave every trade, and 579 logs were alike |
| 6ccef66 | `TestOverload` | It saved 20% of its best | No violation |
| 6ccef66 and fd16a0f | `erasure`, 16 dealers | Secrets stayed for 9.8 and 6.6 s ([bug 178](bugs/178-an-erasure-waited-for-the-last.md)) | No violation |
| 0b14e59 | `during` | No block for 138 s ([bug 180](bugs/180-timeouts-grow-too-slowly.md)). The script stopped before its checks | No verdict |
| 0b14e59 | `during --rate 400` | The first handover came too late for one liar, so the script was held and its checks were run by hand. One fault had no record, and two calls for a round made one draw | All 73,849 trades were saved, and 110 logs were alike |
| 0b14e59 | `between --rate 400` | Saving resumed 53 and 20 s after the partitions, probably by bug 180. 52,412 of 68,261 got receipts, and the following settlement had stalled. The grant was not ordered in time, and the cross-check was run without its part on that | A fresh settlement gave every trade, and 110 logs were alike |

The last two had true losses of power at 64 dealers, and no late erasure or leak. On an idle machine [`siege` and `handover` with 600 nodes](cost-of-the-fixes.md#with-600-nodes-and-under-overload) saved every trade. `make test-mob` passed at 6ccef66.

## Before those bugs were found

**The rest of this page describes commit 256fedf and earlier ones.** Later reviews found the bugs in [bugs](bugs), which these checks missed.

The promises were checked under faults and load by a model that wrote none of the system. Where things stood:

- **[The latest check](#the-latest-check), on separate machines, found no trade lost, moved, misread or exposed, and no fork.** No honest node signed twice, and no loss of power locked one out.
- **Both of its runs passed at the first try,** and so did a further blackout of both ledgers. One step of the test [was replaced beforehand](vm-check.md#the-timetable-after-the-last-fixes-256fedf), because it had missed its aim in three checks.
- It sets no limit on waits, and runs at a tenth of the peak. [performance.md](../docs/performance.md) has the runs at the peak, some of which miss their limits.
- In an earlier check, [one VM's eight nodes fell up to a minute behind](vm-check.md#the-same-timetable-after-the-last-fixes-95793de). No node has been behind at the end of the three checks since, and [the fetcher](fetcher.md#the-machine-that-fell-behind) has been rebuilt.
- The sections after it are of earlier code, without node keys or the scrub. They cover full and slow disks and wrong clocks, which the latest check does not.

## The latest check

Two ledgers of `256fedf`, each with 64 dealers and 128 nodes on 16 VMs, took 2,000 trades a second through six rounds. Both met true losses of power (of 16 nodes, of 32, and of all in the middle of a handover),
a partition, a pause, and wiped and rolled-back data folders. The faults were played once, with the seeds, times and limits of the four checks before, except that `liars` calls one round up to 6 s earlier.
[The journal](vm-check.md) has the timetable, and the failures of those four.

| | `liars`: 11 nodes and two gateways lie | `rot`: 306 flipped bits, and a deleted key file |
|---|---|---|
| Verdict | Passed: [lab](reports/verification/vms/256fedf/liars.json), [cross-check](reports/verification/vms/256fedf/liars.crosscheck.json) | Passed: [lab](reports/verification/vms/256fedf/rot.json), [cross-check](reports/verification/vms/256fedf/rot.crosscheck.json) |
| Honest trades, all saved and settled (P1, P3, P5) | 319,661 | 320,123 |
| Reads, all right (P7) | 31,751 | 31,569 |
| Acks found on disk after a restart (P2, P33) | 156,351 | Not checked |
| Honest nodes, all with one order (P4) | 117 | 128 |
| Proven to have signed twice (P4) | Only the lab's `twins` | None |
| A grant held only in its range and time (P8) | Yes | Yes |
| Stored shares, all valid (P9) | 984,666 | Not checked |
| Trades attacked, none opened (P10) | 1,010 | Not checked |
| Old secrets and replaced keys are erased (P12, P29) | Yes. Secrets took at most 1.7 s, and key shares 11.1 s | Not checked |
| Saving resumed after the partition, and after the blackout (P18) | 3 s, 6 s | 3 s, 6 s |
| Slowest trade | 32.6 s | 20.6 s |
| Damage or missing columns at the end (P27, P34) | None | None |
| Honest nodes that raised the alarm (P29) | None | Only that whose key was deleted. Its reset took 5.4 s |
| Honest nodes locked out or overdue at the end (P29) | None | None |
| Receipts verified offline, with proofs of one size from epoch 2 on (P1, P30) | 251 | 261 |
| `sealed audit` of one node (P37) | Passed | Passed |
| The blackout struck the phase that it aimed at | Yes: a re-sharing, which was that of a refresh | Yes: the winners of a draw were offering keys |

Both ledgers then lost all power during the re-sharing of a draw, under the same load, and passed again ([`liars`](reports/verification/vms/256fedf/liars.blackout.json), [`rot`](reports/verification/vms/256fedf/rot.blackout.json)).
All 199,836 new honest trades were saved, and no earlier one was lost. Disks and secrecy were not checked that time.

The check did not flip bits in the index, steal a key, write off a batch, or read with only 22 dealers left. Nor did it raise the version (P28), forge a committee (P30), run the liar `locker` (P31),
give each controller a client of its own (P32) or narrow a link (P34).

## The check of a16ef77, on one machine

One VM with 32 Xeon cores and 128 GB held everything: 128 nodes with 64 dealers, the gateways, the load and the checks. Each run was played once, with the seeds of the last two checks. Later commits change only documents and the fixtures of unit tests.

| | [`during`](reports/verification/one-machine/a16ef77/during.json) | [`between`](reports/verification/one-machine/a16ef77/between.json) | [`third`](reports/verification/one-machine/a16ef77/third.json) | [`heavy`](reports/verification/one-machine/a16ef77/heavy.json) | [`erasure`](reports/verification/one-machine/a16ef77/erasure.json) | All |
|---|---|---|---|---|---|---|
| Verdict | Passed | Passed | Passed | Passed | Passed | |
| Honest trades due | 277,347 | 254,752 | 280,025 | 270,527 | 119,484 | 1,202,135 |
| … and saved | 277,347 | 254,752 | 280,025 | 270,527 | 119,484 | 1,202,135 |
| Cheaters' submissions | 48,937 | 45,016 | 49,114 | 47,196 | 20,758 | 211,021 |
| Positions, each rebuilt twice or more by settlement | 284,905 | 263,615 | 289,460 | 281,700 | 123,415 | 1,243,095 |
| Reads compared with what was sent | 27,336 | 25,332 | 27,881 | 26,639 | 11,705 | 118,893 |
| … and the lab's reads that got no answer | 0 | 0 | 0 | 0 | 0 | 0 |
| Strangers refused | 476 | 458 | 485 | 468 | 310 | 2,197 |
| Resends | 2,742 | 2,581 | 2,859 | 2,708 | 1,183 | 12,073 |
| Blocks' seals verified | 476 | 464 | 194 | 240 | 366 | 1,740 |
| Acks found on disk | 425,228 | 415,987 | 74,263 | 95,266 | 157,310 | 1,168,054 |
| … as a restart found it | 399,784 | 393,309 | 0 | 69,263 | 0 | 862,356 |
| Stored shares found valid | 1,250,062 | 985,896 | 1,325,996 | 1,571,163 | 1,016,888 | 6,150,005 |
| Trades attacked for secrecy | 506 | 621 | 343 | 517 | 805 | 2,792 |
| The cross-check's trades | 200 | 190 | 84 | 94 | 158 | 726 |
| Identical logs: all but the liars' and the dead | 110 | 110 | 107 | 128 | 128 | 583 |
| Erasures timed by the lab | 486 | 155 | 96 | 128 | 336 | 1,201 |
| Slowest erasure, by the lab | 11.1 s | 10.5 s | 10.4 s | 10.5 s | 10.4 s | |
| Longest wait for a block | 25.0 s | 18.5 s | 1.1 s | 8.8 s | 1.7 s | |
| Slowest trade | 39.0 s | 29.6 s | 5.2 s | 33.2 s | 3.9 s | |

### Verdicts

The list was drawn afresh from the requirements, the README, the threat model and the guides. Everything in it has a tag in [promises.md](../docs/promises.md), where P25 to P28 were new.

| Promise | Verdict |
|---|---|
| Saved means a block signed by 43, provable offline (P1) | Held. |
| Saved means that 43 durably hold valid shares (P2) | Held, also on the disks as a power loss left them. |
| Saved trades survive any crash or restart (P3) | Held. Every power loss of nodes took unsynced bytes from them. |
| One order; a partition may stall it and never forks it (P4) | Held. `sealed audit` passed on all 149 nodes that it was run on. But see [starved nodes](#starved-nodes-among-600). |
| One position for a trade (P5), and no denial after a receipt (P6) | Held. Of the cross-check's 726 reads right after a receipt, five got no answer during a fault, and were right later. |
| A party or grant holder rebuilds any trade from 22 honest dealers (P7) | Held. After `during` and `third` we killed every node but 22 honest dealers, and `sealed settle` gave all 574,365 positions, byte for byte. With 21, none of 15 reads gave anything. |
| Nobody else can (P8) | Held. A grant's holder was refused before the grant, outside its range, and from 2 s after its revocation. While it was in force, it was never refused. |
| A share that fails its commitment is never saved (P9) | Held. |
| No 21 dealers learn anything, also across a handover (P10) | Held against the lab's attack: 21 of every epoch opened nothing, and a 22nd opened its targets. No secret or text was found in the open. |
| Nodes see no member, and cannot link its trades (P11) | Held. An earlier trial raised [one alarm](#controls-rehearsals-and-trials). |
| Old secrets are destroyed after 10 s (P12) | Held: 11.1 s at most, on slow disks too. No retired key was left in any honest node's folder. |
| A handover loses and exposes nothing, with a third lying or offline (P13) | Held. All 15 finished: that with 21 faulty dealers in 12 s, and the slowest, through a blackout, in 28 s. |
| A gateway cannot read, alter or fake a trade (P15) | Held, with four of eight lying. With every node dead, a liar called 10 of 48 reads `throttled`, and all ended as `unavailable` or `overloaded`. |
| A slow dealer or 21 faulty ones do not stop trades (P16) | Held. With 21 faulty, the slowest trade waited 5.2 s. |
| Cheaters do not crowd out honest trades (P17) | Held in that all were saved, and no honest gateway refused or throttled one. Many were first told `overloaded`, and no run without cheaters shows their share in that. |
| Saving resumes by itself, within 10 s of a partition and 60 s of a blackout (P18) | Held: within 3 s of each healing and 15 s of the power's return, counted to the first second with a quarter of the load saved. |
| A failed write stops the node, and nothing crashes (P19) | Held. All 32 nodes on full disks stopped and came back: 30 with that error, and two because the lab's tap met it first. No log has a panic. |
| Only the authority's threshold can decree (P24) | Held as far as tried: all 20 decrees took effect, and `sealed authority apply` refused each while it had one signature. |
| A fair draw (P14), overload (P20), speed and cost (P21 to P23), and P25 to P28 | Not checked here, except that `sealed audit` verified every draw. See [performance.md](../docs/performance.md) and [reports/shown.md](reports/shown.md), where overload misses its target. |

### Starved nodes among 600

On VMs, `siege` with 600 nodes once left [eight nodes behind](catch-up.md#eight-nodes-that-stayed-behind). [starved.py](../tools/verification/starved.py) plays it on one machine, with no limit on waits, and holds eight standbys
to half of the CPU that they were using: 0.06 to 0.1 cores for them all. That stops a process for seconds on end, and is far harsher than that VM, which lost one core of four. So it neither repeats nor clears that failure.

| Commit | Trades a second | The eight, after the load | Result |
|---|---|---|---|
| `b978ccc`, a rehearsal | 300 | Stay starved | **Failed** P4: they stopped answering. Seven never got far enough for P12 to be judged. |
| `b09cdbb`, a rehearsal | 500 | Get back what they had used | **Failed**, in the same way. |
| [`dd06471`](reports/verification/one-machine/dd06471/starved.json) | 1,500 | Were to be freed, but the script missed its cue | **Failed** P4: one did not answer. |
| [`a16ef77`](reports/verification/one-machine/a16ef77/starved.json) | 1,500 | Are freed | Passed: all 593 honest logs were the same. The two that we watched had been over 300 blocks behind. |

Every trade was saved in each. The last run is the first in which the eight were freed, so it shows that they recover, and not that the change to catching up helped them.
The failures stand: while a node has so little CPU, it falls behind and cannot be relied on to answer.

## Method

| Run | Trades a second | Seconds | Gateways | Liars | Rounds called |
|---|---|---|---|---|---|
| `during` | 1,500 | 185 | 8 | 18 nodes, 4 gateways | 6 |
| `between` | 1,500 | 170 | 8 | 18 nodes, 4 gateways | 1 |
| `third`, with 40 ms between any two nodes | 4,000 | 70 | 4 | 11 dealers | 2 |
| `heavy` | 10,000 on VMs, 3,000 on one machine | 90 | 4 | none | 2 |
| `erasure`, on one machine only | 1,500 | 80 | 4 | none | 4 |

The load is `siege`'s mix, with its reads, resends, settlement and cheaters. The liars are of all 11 kinds of node and all 4 of gateway. Without faults the one machine carried 4,500 trades a second,
and `heavy` was set to two thirds of that before it ran. Each run is judged twice:

- **By the lab,** with [its commands for many machines](../docs/lab.md#on-many-machines), on the records of all clients and a copy of the nodes' disks, taps and logs.
- **By a cross-check** that shares no code with the lab or the system. [members.py](../tools/verification/members.py) trades, reads and decrees throughout, with the `sealed` command alone.
  [watch.py](../tools/verification/watch.py) looks at the nodes four times a second, to time erasures and to show that the faults took effect. [crosscheck.py](../tools/verification/crosscheck.py) judges.

The criteria were fixed before the runs: no violation, every honest trade saved, every fault seen to take effect, erasure within 15 s, and saving again within 10 s of a partition and 60 s of a blackout. There is no limit on waits.
Since the VMs they have grown. Two others read all but two of the additions, and found nothing weaker. That for `twins` [has changed](#the-check-of-3a16aab). Erasure is timed until the key shares are gone too. A blackout's return counts from when the power is back. After `during` every node is killed, and members read until
five errors quote a gateway's made-up `throttled`.

To repeat a run, as root on Linux with Go and nftables (we tried only version 1 of cgroups):

```sh
tools/verification/one_machine.py during /tmp/during                            # 7 minutes, on 32 cores
tools/verification/one_machine.py erasure /tmp/erasure --dealers 16 --rate 300  # 2 minutes, on 8
```

`make test-one-machine` runs the second.

### Faults

Numbers are dealers, and times are seconds into the load. The [workloads and timetables](../tools/verification/runs) have the rest.

| Fault | Between handovers | During a handover |
|---|---|---|
| Power loss of some | `between`: 8, at 42 for 6. `heavy`: 16, at 12 for 6 | `during`: 8, at 49 for 7 |
| Power loss of all nodes and gateways | `between`: at 146 for 5 | `during`: at 160 for 4. `heavy`: at 51 for 4 |
| Pause | `between`: 8, at 76 for 8 | `during`: 8, at 43 for 13, and at 96 for 15 |
| Even partition | `between`: at 56 for 9, with the gateways split too. `heavy`: at 27 for 6 | `during`: at 102 for 9 |
| One-way partition, 32 to 32 | `between`: at 88 for 8 | `during`: at 74 for 8 |
| Full disk, then a restart with room | `between`: 8, at 108 for 11 | `during`: 8, at 67 for 15 |
| Slow disk, 40 operations a second for four nodes | `between`: 8, at 107 for 12 | `during`: 8, at 66 for 16. `erasure`: 16, at 7 and at 45, for 34 |
| Clocks: 8 at +60 s, 8 at −60 s, 16 at +4 s, six gateways at +20 s | `between`: at 126 for 12 | `during`: at 123 for 13 |
| A quarter of the gateways lose power | `between`: at 127 for 10. `heavy`: at 41 for 5 | `during`: at 125 for 12 |
| Lost disk | `between`: 2, at 28 | `during`: 2 outgoing, at 17 |
| Rolled-back disk | `between`: 1, at 29 | `during`: 2 incoming, at 16 |
| Liars, from 3 on | `between` | `during` |
| A third of the outgoing dealers: 11 lie, 10 are dead for good | `third`: from 10 on | `third`: at 18 |

The lab makes the liars, the dead dealers, and the lost and rolled-back disks. The rest strikes groups of four nodes from outside. Before a power loss of all, the nodes are frozen: 0.1 s into the re-sharing, if one begins in time.

On one machine [machine.py](../tools/verification/machine.py) stands in for each VM:

| | How | Unlike a VM |
|---|---|---|
| Disk | Its own ext4, on a loop device in memory | |
| Power loss | Its packets are dropped, its processes killed, and the file system shut down with no flush. An unsynced write of ours must vanish. | The taps' unsynced records are put back, as evidence. |
| Slow disk | A cgroup's limit, which covers the journal | It is about twice as harsh: 11 to 17 writes a second reached the disk, against 30 to 35. |
| Partition | nftables on a private loopback | There is no real network. `third`'s 40 ms are the lab's `slow`, from 11 s on. |
| Clock | The programs are built against a copy of Go's `time` package that adds an offset | That one line makes them differ from a release. |
| Cores | A share of the 32 | A restart of all is slow, since they compete. |

**It can fail.** With 16 dealers, `a71d42f` failed `during` on both of the counts that it failed on VMs: an erasure took 24.4 s, and six reads ended as `throttled`.

## Every run on one machine

### The check of 3a16aab

The same five runs. All 1,202,135 trades were saved, no promise was broken, and no erasure took over 10.6 s. Its [reports](reports/verification/one-machine/3a16aab) are kept.

**`between` failed, and was not run again.** Every liar must have lied by 38 s, and `n12` had not. It was `twins`, who then lied only in their turn to propose. Each epoch draws a new order of its 64 turns,
and two epochs ended after `n12` had lied through 47 and 31 blocks. So the test left its coverage to chance. Since `338e7ec` the twins also sign two votes in everyone else's turn.

Another reader found that this alone weakened the check, as a double vote now met the deadline. So the cross-check also demands a double proposal by the end of a run: of some twins if any had a seat,
and of each that sat through over 64 blocks of one epoch (`4857c4a`). That reader agreed that it closes the hole. **It is not the old rule:** a double proposal has no deadline, and twins with no sure turn may do without.
On `a16ef77` all five twins proposed two ways. Four did so by the old deadline, and the fifth had no seat until 24 s.

**Its trades were slower,** most likely because the host was. The machine is near its limit in these runs, and a backlog then grows or drains on a small difference.

| | `dd06471` | `3a16aab` | `a16ef77` |
|---|---|---|---|
| Slowest trade in `third` | 4.4 s | 33.4 s | 5.2 s |
| Answers of `overloaded` in it | 8 | 270,917 | 1,400 |
| Slowest trade in `heavy` | 38.2 s | 65.8 s | 33.2 s |
| The clients' CPU a trade in `erasure`, where they seldom retry | 1.69 ms | 2.04 ms | 1.57 ms |

The clients needed 8 to 32% more CPU in all five runs, though the SDK and the load had not changed, and waits were longer from the first second. The taps, our first suspect, are cleared: 128 idle nodes used 2.3 cores on both commits, and the taps have not changed since.
We also played a small `third` three times on each of the first two commits, on eight full cores. The median wait was 676, 892 and 907 ms on `dd06471`, and 879, 968 and 1,298 ms on `3a16aab`. It rose with the clients' CPU, and was alike where that was alike.
That is no proof: we did not measure the host then, and six runs cannot rule out a small cost.

### The check of dd06471

The same five runs, with the same seeds. All 1,202,135 trades were saved, and none was lost, misread or exposed. Its [reports](reports/verification/one-machine/dd06471) are kept.

- **`erasure` failed P12.** Eight dealers kept old secrets for over 15 s, and one for 25.3 s, until its disk was quick again. Each sat in both committees, and the erasure queued behind the syncs of its new term.
- `during` passed by 22 ms, and only because its slow disks recovered in time. We count that as the same fault.
- `between`, `third` and `heavy` passed.

[The fix](erasure.md) gives each epoch's secrets a file, which is overwritten with no sync first. A change to catching up was also taken out after this check, since it failed `TestStorms`.

### Controls, rehearsals and trials

Most had 16 cores or fewer, beside other work.

| Commit | Run | Dealers | Trades a second | Result |
|---|---|---|---|---|
| `00ff582` | A shorter `erasure` | 16 | 300 | Failed P12, as a control should: 20.1 s. On a disk as quick as the VMs', and four cores: 15.5 s. |
| `00ff582` | `during` | 32 | 300 | Failed P12: 23.5 s. |
| `a71d42f` | `during` | 16 | 200 | The control above. |
| `af33c99`, `a99ef53` | A shorter `erasure`, and then the long one | 16, 32 | 300, 500 | Passed: 10.5 and 12.8 s. They were too small to show what the check found. |
| `a99ef53` | `third` | 64 | 900 | Passed. |
| `a99ef53` | `heavy` | 64 | 1,000 | Failed, with no violation: no read in the grant's range came before the grant. One reader now keeps to that range. |
| `e0adc27` | `during` | 64 | 700 | Failed, with no violation: one liar had no turn to lie in time. The criterion stayed. |
| `b09cdbb` | `between` | 64 | 650 | The judge crashed, as it looked for the restarted nodes for only 12 s. With 30 s the same evidence passed. |
| `00ff582`, `b09cdbb`, `dd06471` | No faults, to size the load | 64 | up to 4,600 | Passed. |
| `f6bfbd8` | `erasure`, twice, by the fix's author | 64 | 1,500 | Erasure took 10.4 and 10.6 s. The first run **failed P11**: see below. |
| `dd06471`, `3a16aab` | `third`, three times each | 16 | 2,000 | Passed. They are the comparison above. |
| Just before `4857c4a` | `between`, with another seed | 16 | 300 | Failed a draft of the new criterion, with no violation: its only twins never had a seat. The old one asked no proposal of those either. With that mended, the same evidence passed. |

The author also ran the small `erasure` on the first fix, which passed. The runs brought out two more things:

- **`sealed log` could be refused by a healthy node,** with `overloaded`, in two of the runs on `00ff582`. A stranger's link had room for only one large reply. Fixed in `0a9290d`.
- **Two trades of one member shared eight bytes (P11), once.** The bytes were not recorded, so **the cause is likely and not proved.** The only words in the second run that were not random came from the lab's own cheater,
  which flips one bit of the zeros for a seat with no key. Since `3a16aab` the check skips just that case, and names the word. We read the change: a leak in that field would still show at every seat that has a key.

We also read every test that changed from `00ff582` to `3a16aab`. None is less strict about what is still promised. Two assertions were dropped on purpose: that a dealer keeps old secrets through a restart in the grace,
and that a trade which every gateway refused is not pending. `TestAGatewayMaySaveWhatItRefuses` shows that the second was wrong.
Since then `f5404c6` replaced the rule by which the lab excuses a dealer's erased keys. We found it as strict: it takes a later committee's sealed block, where 10 s used to do.

## On separate machines

These are the earlier checks. 41 VMs with AMD EPYC processors and 160 cores: 32 for the nodes, four for the gateways, and five for the load and the checks. Power loss, partitions, slow disks and clocks struck whole VMs.
The [reports](reports/verification/vms) are kept, and this page at `00ff582` has all their figures.

| Commit | Runs | Honest trades, all saved | Reads | Slowest erasure | Verdict |
|---|---|---|---|---|---|
| `d4d9393`, reported at `79b591b` | An earlier method | 563,549 | | Not timed | Nothing lost or exposed. One run failed P12, on a copy taken too early. |
| [`5be602e`](reports/verification/vms/5be602e) | All four, after [rehearsals](reports/verification/vms/rehearsals) | 1,713,340 | 169,425 | 14.4 s | Passed at the first try. |
| [`a71d42f`](reports/verification/vms/a71d42f) | All but `heavy`, for lack of machine time | 810,906 | 80,197 | 16.3 s | **`during` failed.** `between` and `third` passed. |

No trade was left unsaved, lost, moved, misread or exposed, and no order forked. Saving resumed within 2 s of each healing and 4.4 s of each restart. In `third` the slowest 1% waited 0.92 and 1.12 s.
In `heavy`, at 10,000 a second, the slowest trade waited 52 s, and secrecy was not checked. What failed on `a71d42f`:

- **Old secrets outlived the deadline (P12).** One dealer kept them for 16.3 s, on a disk that was held to 40 operations a second from 2 s into the grace.
- **A read ended as `throttled`,** which blames the member, while all nodes were frozen. One lying gateway had made that answer up.

## Not tested

- The present code with full or slow disks or wrong clocks, or under faults above 2,000 trades a second.
- On any commit: faults from outside at the peak of 20,000 a second, with 600 nodes, or for longer than about three minutes. Liars and secrecy above 4,000 a second.
- That an erasure is durable within 15 s. The checks see the file system, and a slow disk gets the zeros later.
- A slow link, on which a node [catches up slowly or not at all](catch-up.md#smaller-replies-and-no-longer-waits). No run here narrows a link, so none sets out to try the change made for that.
  **One of its tests is known to fail,** and is outside `make test`: `TestNearLiarsAfterASlowSpell` takes up to 16.6 s, against a limit of 15.
- More than 11 liars in one committee, and liars that do more than the lab's.
- A disk that tears a block or lies about fsync, and physical machines. On ext4 any sync commits every rename, so a missing sync of a folder goes unseen here; the lab's `power_loss` is for that.
- The lab searches only the start of each large file for secrets. The cross-check searches every byte, but only for its own trades' text and each node's retired storage keys and vault shares.
- A revoked grant at a dealer that stays cut off, which [is known to honour it](../docs/threat-model.md#limits-that-remain). A decree with too few signatures sent straight to the nodes.
- P25, P26 and P28: removals, a crash of a member or of settlement, and upgrades.
- The TypeScript client, and secrecy against an adversary that reads memory. Failed attacks are no proof.
