# The check of 356b2db

This is the record of commit 356b2db, and bugs are called open as they were then. [Another entry](earlier-checks.md) has the checks of earlier commits, among them all those on separate machines.

## The runs

A model that wrote no fix ran [the promise check](../promise-check/README.md) on one machine, with every node and gateway as its own process. It records what members send and get back under load, through kills, pauses, partitions, wiped and old disks, handovers and liars.
The record is then held against [the 62 promises](../docs/promise-list.md). Each seed was played once. **No run lost a trade, forked, or gave a wrong answer. Three missed a limit of time.**

| Seed | Dealers | Scenes | Honest trades, all saved | Broken |
|---|---|---|---|---|
| 270128 | 16 | All 44 | 277,566 | **P19** ([bug 158](bugs/158-calls-outlive-their-deadline.md)), and **P18** by the judge's count |
| 270129 | 64 | 20: kills, cuts, splits, `pause-many`, and wiped and old disks | 47,198 | **B15 and P29:** 42 wiped nodes took 275 s to be ready, where the check allows 180 |
| 270130 | 64 | The three `lying-…` and `liars-and-a-crash` | 9,896 | None |
| 270131 | 64 | `winner-cut-off`, `revoked-grant` and `replaced-key` | 9,919 | **P18:** 11.6 s, where 10 is promised ([bug 111](bugs/111-slow-to-resume-after-a-missed-draw.md)) |
| 270132 | 64 | The four `pause-a-…` | 4,021 | None |

The first had 7 cores. The others ran beside it, one after another on 21 cores, with `-nodes 128 -rate 50`. The load average was up to 370. The judge noticed all 16 forgeries of each record, but for one that the last had no event for.

- In the first, the judge counted 19 s from the end of a partition to a receipt. But the next scene took the quorum away again 2.4 s after that partition, so the record shows neither that saving would have resumed in time nor that it would not. The check should wait for a receipt between scenes, and does not.
- In the second, the wiped nodes made steady progress, at about 10 blocks a second each, and saving went on. They finished with no operator, after the load had been stopped. Its scenes were `-scenes '^(kill-|cut-off-|wipe-a-third|roll-back-|split|pause-many)'`.

On an idle machine, [`siege` and `handover` with 600 nodes](cost-of-the-fixes.md#with-600-nodes-and-under-overload) saved every trade at 600 a second, with no violation. Both missed their limit on waits, and `TestOverload` failed, as all three do at 1724c7b.

Other models also attacked the core, the clients and the operators' tools at 6ccef66, and then the fixes, mostly at 4 to 13 dealers. The tester of the core found nothing new. The others found no lost trade, but two halts from DNS, a way to lose the roster, and a way to seat a node under another's name.
**They were still finding faults when they stopped,** so more are likely. Each [bug's file](bugs) says who tried to break its fix, and how.

## Verdicts

"Held" means that the rules which name the promise were looked at in these runs, and never broken. It does not mean that the promise always holds: the [known issues](../docs/known-issues.md) break several in cases that no scene plays.

| Promises | Verdict |
|---|---|
| B2 to B4, B10, B12 to B14, B16, B17, P1 to P6, P13, P15, P17, P24 to P26, P32, P33, P40, P41, P44 | Held. The check covers only a part of B14, P13, P15, P17 and P25, and has [slack](../promise-check/README.md#the-scenes) on B16 and P44. Bug 173 limits P24 |
| B7, P7, P39 | Held in these runs. Broken elsewhere by bugs 44, 89 to 91, 155 and 181 |
| B6, B8, P8, P11, P12 | Held in these runs. Broken elsewhere by bugs 92 to 94, 106 and 178 |
| B11, P16, P31, P37 | Not broken in these runs. Broken elsewhere by bugs 51, 52, 69 and 153 |
| B15, P29 | **Broken** at 64 dealers, by the check's limit on a wiped node's return. The promises name no time. Held at 16 |
| P18 | **Broken** by bug 111 |
| P19 | **Broken.** Nothing crashed, but calls returned up to 12 s after their deadline (bug 158). The check allows 10 s |
| B1, B9, P9 | Broken as worded, and held for honest dealers. Liars sign for bad shares, and the check excuses that ([bug 133](bugs/133-liars-sign-for-bad-shares.md)) |
| B5, P10 | Not checked, since members' calls cannot show secrecy. The lab's workloads attack it in `make test`. Bugs 92, 94, 106 and 178 are open |
| B18, P21 | Not checked. The full rate takes many machines, and was last measured at cf89601 |
| P14, P35, P36, P38 | Not checked. [Other tests](../docs/promises.md) cover them in `make test` |
| P20, P22, P23 | Not checked. They are figures of long runs, which were not repeated. Bug 46 breaks P22 |
| P27, P28 | Not checked here. `make test` damages real nodes' files and upgrades a cluster, and the testers did both. Bugs 96 and 148 limit P27 |
| P30, P34 | Not checked here, and known to be broken: P30 by bugs 95 and 114, and P34 by bugs 71, 72 and 115 |
| P42, P43 | Not checked here. `make test` has full disks and wrong clocks in simulation. Bugs 44 and 103 are open |

## Not tested on this commit

- Separate machines, a real network, or the peak. [The runs at thousands of trades a second](cost-of-the-fixes.md) are of earlier commits.
- At 64 dealers, 13 scenes: `churn` twice, the two `long-…`, `wipes-in-a-row`, `refresh-beside-liars` and the seven `few-…`, which held at a873f3a. `make test` does play five fault workloads of the lab at that size.
- A true loss of power, or a full or slow disk, under this check: its kills drop no unsynced write. `one_machine.py` does those. **It has not passed at full size since the fixes began.** [Every run of it](earlier-checks.md#at-full-size-on-a-shared-machine) was on a shared machine, and failed. The two that were checked, at 0b14e59 and 400 trades a second, lost no trade and did not fork.
- Hours of new seeds of the search or its storms. `make test` plays their fixed seeds.
- Liars that do more than the lab's, a disk that lies about fsync, and an adversary that reads memory. Failed attacks are no proof.
