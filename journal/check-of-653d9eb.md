# The check of 653d9eb, on one machine

A model that had written none of the system ran [the promise check](../promise-check/README.md) on 32 cores, always with `-archive`. Every run is here.
[Another entry](check-on-separate-machines.md) has the same commit on separate machines.

## The runs

The 57 scenes were divided among runs that played side by side, so no ledger met them all. No limit was changed. Runs at 16 dealers had 32 nodes and 100 trades a second, and those at 64 had 128 nodes and 50. The default rate is 200.

| Seed | Dealers | Cores, files | Scenes | Honest trades, all saved | Verdict |
|---|---|---|---|---|---|
| 1799423535 | 16 | 4, disk | 38: the first 36, `kill-the-office` and `kill-the-agent` | 139,401 | Held |
| 1799424503 | 16 | 4, memory | The other 19 | 138,005 | **P19 broken** |
| 1799425269 | 16 | 4, memory | Seven with partitions again, after the cuts were mended | 18,698 | Held |
| 1799423537 | 64 | 12, disk | 22: all `…-in-handover`, `long-absence`, `revoked-grant`, `kill-everything-and-the-office`, `overload` and the consortium's two | 94,077 | Held |
| 1799425430 | 64 | 12, memory | The other 18 of the first 36 | 26,683 | Held |
| 1799423539 | 64 | 8, disk | Seven of those 18, until its time was up | 21,745 | Held |
| 1799424502 | 64 | 12, memory | 13: the later ten but `lying-gateways`, the archives' two, `kill-the-office` and `spoil-the-office` | 69,118 | Held |
| 1799425762 | 64 | 12, memory | `spoil-the-office`, rosters, the anchor and the agent | 17,160 | Held |

The judge noticed every forgery for which a record had an event. Seeds 1799423539 and 1799425762 shared their cores with other runs.

Five more runs were of the same commit. The first four were never judged, so only their required calls were looked at.

| Seed | Dealers | Scenes begun | End |
|---|---|---|---|
| 1799423536 | 16 | `lying-dealers`, `winner-cut-off` | Incomplete, since the cut leaked |
| 1799423538 | 64 | `lying-gateways`, `winner-cut-off` | **P15 and P32 broken,** and then incomplete in the same way |
| 1799424059 | 16 | Four with liars | Stopped by hand, to relieve the disk. No required call had failed |
| 1799424058 | 64 | Two with liars, and `wipes-in-a-row` | The same. The first 21 wiped dealers had taken 117 s to vote |
| 1799423536 | 16 | `winner-cut-off` alone, at 30 trades a second, to look for the leak | **P18 broken.** All 2,036 trades were saved |

`lying-gateways` was not played again at 64 dealers, so it has no judged record at that size.
No rule looks at B5, B18, P10, P14, P20 to P23, P27, P28, P30, P34 to P36, P38, P42, P43, P48 or P52. The other 53 promises held, which does not mean that they always do: the [known issues](../docs/known-issues.md) break several in cases that no scene plays.

## What was missed

**P15 and P32** are [bug 237](bugs/237-a-token-goes-to-a-call-that-is-out-of-time.md). The failed save names both, but nothing was seen to be altered or faked.

**P19.** In `archives-away`, 17 calls had not returned 10 s after their deadlines. All 32 nodes were refilling their archives at once, on the four cores that the clients used too. They logged 3,318 refilled files, and 11,773 warnings that they could not drop a volume.
For 20 s only 85 trades were saved, of about 1,900, and the fault lasted 250 s. No rule on P56 was broken, but that promises that an archive which is down "holds up no save".
The clients were probably starved of CPU. That was not traced, and there is no test of it. The scene held at 64 dealers, and twice on six cores before this commit.

**P18.** Saving resumed 20 s after the cut healed, where 10 are promised. The two winners voted after about 7 and 10 s, and one gateway reached a quorum after 15 s.
That run shared four cores with another, as the disk became saturated. The cause was traced later, as [bug 239](bugs/239-a-late-winner-waits-for-many-syncs.md). The scene held on two other seeds, with files in memory.

**`spoil-archives` at 64 dealers had no slack.** The wiped nodes, whose archive was empty, were seen ready after 180.3 s, by the last look that the check's 180 s allow.
After `kill-everything-and-spoil-a-third` all were ready within 132 s, and after 42 nodes were wiped within 16 to 75 s.

## Faults of the check itself

**Its cuts leaked.** In two runs, winners heard of their seats through the cut, which the scene noticed. The first guess was that they had read the blocks from the archive, but no code does that.
The packet filter was loaded while the cluster ran, and picked up connections in mid-stream, 556 of them with the listener taken for the dialler. Those entries last five minutes, and a later connection between the same ports inherits one and passes every cut.
The table had three such, beside 1,397 that were marked. The cluster is now down before the filter loads, and nothing is picked up in mid-stream. Another model checked that change.

The runs with files in memory, and 1799423539, had the mended filter. So the five scenes with cuts in 1799423537 may have leaked a few connections, as may those early in any run of an older commit.

**One disk cannot serve 320 nodes.** For about seven minutes, 40% of the CPU waited for it, and handovers at 16 dealers took 30 to 44 s. Later runs kept their files in memory.
That changes no fault, since a kill drops no unsynced write either way, but it makes syncs faster than a disk's.

**The check of erasure wanted keys that never existed,** which [failed one run](check-of-version-2.md#other-runs). An absent winner makes an epoch's secrets only on reaching that epoch, and may pass through it between two looks.
A seat now owes that evidence if its offer was ordered in time, or if it voted or acknowledged in the epoch. The deadlines apply to all, as before. Another model checked that change too. The failed run's files were gone, so this rests on the code and on that entry.

## Before the last fixes

These had six cores of a crowded machine.

| What | Product | Result |
|---|---|---|
| Seed 1799419356: 16 dealers, the 11 newer scenes and 8 with wipes or escrow | eb1716c | **P39 broken,** by [bug 230](bugs/230-a-stream-with-no-tokens-timed-out.md), which was then fixed. All 101,256 trades were saved |
| Seed 1799421225: 16 dealers, 20 scenes with cuts, old disks, liars and archives | 8b843f7 | Held, with 44,639 trades |
| Seed 1799420609: 64 dealers and nodes, three newer scenes | 2a1c477 | Stopped unjudged, for its use of memory. No required call had failed at the last look |
| Seed 1799422163: 64 dealers and nodes, the consortium's two | 8b199c3 | Held, with 9,409 trades |
| `make test-one-machine` | 2a1c477 | Passed, with 23,954 trades |
| `make test-search-planted`, on 22 cores | eb1716c | Found all eight bugs in one run, of 750 s |

Five wiped dealers voted again within 3 to 5 s in the first of those, and within 14 s at 653d9eb. [The 206 s of an earlier run](check-of-version-2.md#the-promise-check) went on replaying 11,500 blocks, before nodes could join from a snapshot.
A node with no archive still replays, and no run here had one.

Neither `make` target was run on 653d9eb, and `one_machine.py` was not run at full size for this check.
