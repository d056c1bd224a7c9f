# The check of daceb98, on one machine

A model that had written none of the system ran [the promise check](../promise-check/README.md) on 32 otherwise idle cores, with `-archive`, in 43 minutes.
Every run is here, and no scene was repeated. **One run broke B15 and P29, because two nodes were not ready for six minutes. All 490,494 honest trades were saved, with no wrong answer.**
Saving also stalled where no rule limits it, and for longer than in [the last check](check-of-4e1e733.md).

## The runs

All 57 scenes were played once at each size. They were divided among runs that played side by side, so no ledger met them all. The seeds came from the clock.
Runs at 16 dealers had 32 nodes, four cores and 100 trades a second. Those at 64 had 128 nodes, twelve cores and 50, but the last had eight cores. Those are the last check's rates, and the default is 200. No limit was changed.
Files were in memory. That changes no fault, but syncs were faster than a disk's.

| Seed | Dealers | Scenes | Honest trades, all saved | Verdict |
|---|---|---|---|---|
| 1799449095 | 16 | 41: the first 36, `kill-the-office`, `spoil-the-office`, rosters, the anchor and the agent | 141,492 | Held |
| 1799449096 | 16 | 9 of its 16: the later ten but for `few-from-twins` | 82,116 | **B15 and P29 broken** in `few-from-escrow`, after which it played no scene |
| 1799449096 | 16 | The 7 that it left out, on a new ledger: `few-from-twins`, the archives' two, `kill-everything-and-the-office`, `overload` and the consortium's two | 57,356 | Held |
| 1799449097 | 64 | 32: 28 of the first 36, `kill-everything-and-the-office`, `overload` and the consortium's two | 111,815 | Held |
| 1799449098 | 64 | 16: the later ten, the archives' two, `kill-the-office`, `spoil-the-office`, rosters and the anchor | 86,118 | Held |
| 1799449099 | 64 | 9: the three pauses, `kill-gateways`, `kill-a-third`, `cut-off-a-third` and `split` between handovers, `few-left-and-the-rest-silent` and the agent | 11,597 | Held |

The judge noticed all 22 forgeries of each record. Of the 57 promises that it tests, all held at 64 dealers, and 55 at 16. No rule looks at B5, B18, P10, P14, P20 to P23, P27, P28, P30, P34 to P36, P38, P42, P43, P48 or P52.
The [known issues](../docs/known-issues.md) break several more in cases that no scene plays.

## What broke

After `few-from-escrow`, a dealer and its standby stayed at the tip, but lacked about 30 columns at the end of each of two waits of 180 s. Saving went on, and they were ready once the load had stopped.
That dealer alone still refused a gateway which had forged in the scene before. The others had forgotten when they restarted. This is [bug 262](bugs/262-a-restart-forgets-a-forging-gateway.md), which is open, and older than the changes since 4e1e733.

## How much slack there was

These are the worst cases in the records. Those of 4e1e733 are in brackets.

| What | Limit | 16 dealers | 64 dealers |
|---|---|---|---|
| A save begun after a partition has its receipt | 10 s | 3.2 s (3.2) | 7.4 s (6.7) |
| The same after any other loss of the quorum | 60 s | 6.9 s (11.4) | 23.0 s (11.9) |
| A required save beside lying gateways | 30 s | 2.5 s (0.4) | 1.0 s (0.6) |
| All are ready after `spoil-archives` | 180 s | 5.3 s (2.9) | 50.6 s (40.6) |
| All are ready after any scene | 180 s | **Over 360 s,** and otherwise 14.1 s (9.2) | 83.1 s (49.3) |

The first row is `winner-cut-off`. The slowest required save took 12.4 s, in `liars-and-a-crash` at 64 dealers.

## Stalls that no rule judges

The check requires no save while victims return, so the records were also searched for gaps between receipts.
At 64 dealers there were ten of 8 s or more while a quorum ran. The last check had five, of up to 17.2 s.

| Seed | Scene | From second | No receipt for | Just before | Rounds that waiting nodes logged, at one height |
|---|---|---|---|---|---|
| 1799449097 | `changing-nodes` | 1,989.0 | 27.9 s, straight after a gap of 6.9 s | 42 nodes started | 4 to 22 |
| 1799449097 | `long-absence` | 931.2 | 26.8 s | A third returned | 10 to 12 |
| 1799449097 | `replace-authority` | 1,738.0 | 22.1 s | 42 nodes started | 8 and 9 |
| 1799449097 | `wipe-a-third-in-handover` | 1,279.2 | 13.4 s | 42 nodes started | 11 to 14 |
| 1799449097 | `cut-off-a-third-in-handover` | 151.1 | 12.9 s | A third returned | 15 to 24 |
| 1799449098 | `changing-rosters` | 1,558.5 | 12.7 s | A third returned | 13 to 15 |
| 1799449098 | `anchor-beside-a-dead-third` | 1,654.3 | 12.6 s | 42 nodes started | 5 and 6 |
| 1799449098 | `replaced-key` | 183.3 | 12.0 s | 42 nodes started | 28 to 35 |
| 1799449098 | `changing-rosters` | 1,480.1 | 11.1 s | A third returned | 23 and 24 |
| 1799449098 | `archives-away` | 1,159.3 | 9.8 s | No node returned. The archives did, 4 s into it | 24 |

In the gaps calls ended as `overloaded` or `unavailable`, and their trades were saved later. Four followed the end of a cut or a pause, so a stall needs no restart.
Each time one height failed round after round. That fits [bug 202](bugs/202-limits-that-cometbft-met.md), with returning nodes catching up on the same twelve cores. The cause is inferred, since no profile was taken and no stall was reproduced.

We cannot say whether the system has become worse. The same scenes took longer this time, so the ledgers were larger: the first run saved 16% more trades at the same rate. The seeds differ, and the two commits were not run alternately.

The other gaps of 8 s or more were in `revoked-grant` and `churn-in-handover`, whose faults can stop all saving, and in `look-back`, where the load rests.

## What the scenes left out

At 16 dealers the archives' scenes began on a ledger that was 43 s old, so they met far less history than was planned.

`spoil-archives` now puts its label back. At 64 dealers no node warned of a missing label in the scenes after it.

No scene aims at the other changes since 4e1e733: proofs that wait behind an overdue one, settlement's return to whole batches, walks that wait for a slow archive, and late copies from a pool mate. No archive was slow, and no link narrow.
