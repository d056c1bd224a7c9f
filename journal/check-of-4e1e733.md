# The check of 4e1e733, on one machine

A model that had written none of the system ran [the promise check](../promise-check/README.md) on 32 otherwise idle cores, with `-archive`, in 34 minutes.
Every run is here, and none was repeated. **No rule was broken, and all 400,115 honest trades were saved.** Saving also stalled where no rule limits it.

## The runs

All 57 scenes were played once at each size. They were divided among runs that played side by side, so no ledger met them all. The seeds came from the clock.
Runs at 16 dealers had 32 nodes, four cores and 100 trades a second. Those at 64 had 128 nodes, twelve cores and 50. Those are the rates of [the last check](check-of-653d9eb.md), and the default is 200. No limit was changed.
Files were in memory. That changes no fault, but syncs were faster than a disk's.

| Seed | Dealers | Scenes | Honest trades, all saved | Verdict |
|---|---|---|---|---|
| 1799438454 | 16 | 41: the first 36, `kill-the-office`, `spoil-the-office`, rosters, the anchor and the agent | 121,713 | Held |
| 1799438455 | 16 | 16: the later ten, the archives' two, `kill-everything-and-the-office`, `overload` and the consortium's two | 101,967 | Held |
| 1799438456 | 64 | 32: 28 of the first 36, `kill-everything-and-the-office`, `overload` and the consortium's two | 100,712 | Held |
| 1799438457 | 64 | 16: the later ten, the archives' two, `kill-the-office`, `spoil-the-office`, rosters and the anchor | 67,192 | Held |
| 1799438458 | 64 | 9: the three pauses, `kill-gateways`, `kill-a-third`, `cut-off-a-third` and `split` between handovers, `few-left-and-the-rest-silent` and the agent | 8,531 | Held |

The judge noticed all 22 forgeries of each record. The same 57 promises held at both sizes. No rule looks at B5, B18, P10, P14, P20 to P23, P27, P28, P30, P34 to P36, P38, P42, P43, P48 or P52.
The [known issues](../docs/known-issues.md) break several of the 57 in cases that no scene plays.

## How much slack there was

These are the worst cases in the records.

| What | Limit | 16 dealers | 64 dealers | At 653d9eb |
|---|---|---|---|---|
| A save begun after a partition has its receipt | 10 s | 3.2 s | 6.7 s | 20 s, on a saturated disk |
| The same after any other loss of the quorum | 60 s | 11.4 s | 11.9 s | |
| A required save beside lying gateways | 30 s | 0.4 s | 0.6 s | One failed |
| All are ready after `spoil-archives` | 180 s | 2.9 s | 40.6 s | 180.3 s |
| All are ready after any scene | 180 s | 9.2 s | 49.3 s | The same |

The first row is `winner-cut-off`. With files in memory it says nothing of [bug 239](bugs/239-a-late-winner-waits-for-many-syncs.md), which is partly open.
`archives-away`, which broke P19 last time at 16 dealers, lasted 91 s there instead of 250, and saved 86 trades a second of 100.

## Stalls that no rule judges

The check limits a stall after a lost quorum, and requires some saves during a fault. While the victims return it requires none. So the records were also searched for gaps between receipts.
At 64 dealers there were five of 8 s or more, each within 10 s of starting 42 nodes at once, while a quorum ran throughout.

| Seed | Scene | From second | No receipt for | Rounds that waiting nodes logged, at one height |
|---|---|---|---|---|
| 1799438457 | `replaced-key` | 184.6 | 17.2 s | 16 to 21 |
| 1799438456 | `changing-nodes` | 1,714.8 | 17.0 s | 6 to 8 |
| 1799438457 | `anchor-beside-a-dead-third` | 1,276.8 | 16.0 s | 13 to 16 |
| 1799438456 | `wipe-a-third-in-handover` | 140.9 | 13.7 s | 11 to 13 |
| 1799438457 | `few-from-escrow` | 603.3 | 8.0 s | A wait is logged only after 10 s |

While those nodes were down, saving had kept its full rate. In the gaps calls ended as `overloaded` or `unavailable`, and their trades were saved later.
The logs show one height failing round after round while the returning nodes caught up on the same twelve cores. That fits [bug 202](bugs/202-limits-that-cometbft-met.md), in which 64 seats lose 22 honest turns when work turns slow all at once.
The cause is inferred, since no profile was taken and no stall was reproduced. Bug 254 cannot explain the first, which had no handover.

At 16 dealers, the third wave of `wipes-in-a-row` cut saving to 15 trades a second of 100, for 16 s. That was not traced further.
The other gaps of 8 s or more were in `revoked-grant` and `churn-in-handover`, whose faults can stop all saving.

## What the scenes left out

`spoil-archives` deletes the label `sealed-archive` with the rest of one archive, and never puts it back. That archive refilled, but its nodes then dropped no volume, as [designed](bugs/225-first-drop-into-a-bare-mount-point.md).
So they kept their newer history on their own disks through the later scenes. At 64 dealers, one of them warned of the missing label 100 times a minute until the end.
The scene now ends by putting the label back, after all that it requires.

## The last two changes

Both were checked by reading alone.

**The planted loss of old trades (0412d19) is as strict as before.** It now asks the holding for its epoch, which an excerpt copies from the manifest. Its trial and the violation that it must cause are unchanged. The old form crashed where a dealer held only an excerpt.

**The fix of [bug 255](bugs/255-a-fast-link-passed-for-narrow.md) can only skip a cut of the window,** so liars cannot shut the window by it. Only verified answers count, and slow answers and silence still shrink it. Three weaknesses remain.

- An answer counts for the size that was asked for, which can exceed what came. The rate already had that error, so a narrow link can now pass for a fast one up to a second sooner.
- Only a verified answer ages the count, so it is stale after a link collapses, as the rate is.
- If under 512 KiB has come by a late answer in the first second, the window still falls to 32 KiB. A link of 0.5 to 2 MB a second can meet that.

## Other checks of this commit

`one_machine.py during` passed at full size, on an idle machine, in its one run. All 277,347 trades were saved. `between` was not run.
It gave 10.3 to 11.0 s as the slowest erasure at five of six changes of epoch. That figure includes the key shares, which stay for a grace of 10 s by design and have a limit of 15. It is an upper bound from looks 200 ms apart.
The keys have their own figure and a limit of 5 s, which that run also met. The script now prints both.

`make test-workloads ARGS=-archives` passed too. That plays the five fault workloads on 128 nodes at about 200 trades a second, for their safety checks.
