# The check of 2cf393d, on one machine

A model that had written none of that commit ran [the promise check](../promise-check/README.md), unchanged, with `-archive` and with files on a disk.
**All 57 scenes were played at 16 dealers, and 47 at 64. P19, P49 and P56 broke, and 54 promises held. All 431,005 honest trades were saved, with no fork, leak or wrong answer.** Nothing that broke has been fixed.

## The runs

Up to three ran at once, each on cores of its own, on a virtual machine with one disk. The seeds came from the clock, and no scene was played twice at one size. The rate at 16 dealers was half the default.

| Seed | Dealers, nodes | Trades a second | Cores | Scenes | Minutes | Honest trades, all saved | Broken |
|---|---|---|---|---|---|---|---|
| 1799528194 | 16, 32 | 100 | 8 | The ten for known bugs, and the market's nine | 18 | 162,797 | None |
| 1799528195 | 16, 32 | 100 | 6 | The first 36, and the archives' two | 21 | 100,286 | **P56** |
| 1799528196 | 64, 128 | 50 | 16 | 27 of the first 36 | 15 | 33,118 | None |
| 1799528197 | 64, 128 | 50 | 16 | `lying-dealers`, and the market's nine | 21 | 98,189 | **P19, P49** |
| 1799528198 | 64, 128 | 50 | 14 | The other nine for known bugs, and `archives-away` | 16 | 36,615 | **P56** |

**Ten scenes were not played at 64 dealers on this commit,** for lack of time: `spoil-archives`, `few-returned`, `revoked-grant`, `long-absence`, and in a handover `churn`, `few-left`, `roll-back-a-third`, `wipe-a-third`, `kill-everything-and-spoil-a-third` and `split`.
All were played [on 2d24952](check-of-2d24952.md), where the first broke P56 and the others held.

The judge noticed all 22 forgeries of each record with a market, and the 16 that the others had events for. No rule looks at B5, B18, P10, P14, P20 to P23, P27, P28, P30, P34 to P36, P38, P42, P43, P48 or P52.

## What broke

**P49, in `overload` at 64 dealers: a third of the capacity was saved, where 80% is required.** Saving went on, nobody was blamed, and the backlog cleared.

| Dealers | 10 in flight | 20 | 40 | 80 | Overload |
|---|---|---|---|---|---|
| 16 | 3,415 | 11,084 | 11,359 | 20,435 | 17,695 |
| 64 | 1,812 | 3,271 | 6,824 | 8,849 | **2,888** |

It also broke in both [earlier runs](check-of-2d24952.md) at that size, where the cores were full and the figures noisy. Here they were about half busy, so **the system is probably at fault.**
Under overload no block had over 442 trades, and in the later phases blocks had up to 5,171. Those phases begin on a gateway that has just run at full speed, and the overload on one that has crawled for 20 s.
So the gateway's window for trades may stay too narrow on a slow ledger. That is inferred from the blocks' sizes, and the window was not read.

**P56, in `archives-away` at 16 dealers: 714 of one window's 966 trades took over 2 s,** and the slowest 6.6 s. Trades were prompt while the archives were away.
When they returned, all 32 nodes checked 75 volumes each and dropped more within twelve seconds, and the six cores went from 70% to 99% busy. A node paces such work by its own process alone. [The check of 06bf5d8](check-of-06bf5d8.md#archives) saw the same burst. Whether it delays saves on separate machines was not tried.

**P56, in the same scene at 64 dealers: in all twelve windows over 1% of the trades took over 2 s,** and some over 10 s. The 14 cores were about 90% busy, and saves were as slow just before the scene. So this run does not show that the archives were the cause, and **P56 broke in both checks that have played it at this size.**

**P19, in `changing-nodes` at 64 dealers: three calls about deals returned 1 to 2 s late.** The stacks at the first show 18 calls in the outbox's `fsync`, which no deadline interrupts. A sync then took up to 390 ms, while 42 nodes caught up on the same disk.

## What did not break again

Of what broke [on 2d24952](check-of-2d24952.md) at 64 dealers, `changing-rosters` held after bug 687's fix, and `lying-handovers` held on 14 cores in place of ten. No node blamed its disk for damage, as two had (bugs 717 and 718).
