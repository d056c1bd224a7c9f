# How long to wait for a round of IBFT

A liar's turn lasts until the most patient honest dealer tires, so whatever lengthens a wait serves liars. But a wait that is too short for an honest committee halts it. Two studies each proposed rules, and both had a cap.

| Rules | The usual wait | When turns keep failing |
|---|---|---|
| Rehearsed | Six times a trial block, a sync and a quorum of echoes. Failed proposers are passed over. | Every eighth turn gets up to 6 s more. |
| Capped | Twice the median turn, up to 3 s | Every eighth turn gets 6 s more, once a majority has failed. |
| Doubling, as in the paper | 220 ms | Each round gets twice the last. |
| [Ours](../docs/spec/ordering.md#timeouts) | Twice the median turn, and twice the dealer's own write | Every eighth turn grows without bound, from round f + 1 or once a majority has failed. |

## In the simulator

This is a batch's longest wait in seconds, at seed 1: `go test ./internal/protocol/ibft -v -patience capped`.

| Scenario | CometBFT | Capped | Doubling | Ours |
|---|---|---|---|---|
| Bug 49 | 28 | 1.1 | 0.5 | 1.1 |
| Bug 103 | 65 | 0.5 | 0.7 | 0.5 |
| Bug 154, the worst of three | 24 or more | 1.1 | **225** | 1.1 |
| Bug 180, at 16 seats | 17 | **10.6** | 6.3 | 3.9 |
| Bug 180, at 64 | 67 | **16.4** | 9.3 | 7.5 |
| Every sync takes 3 s | | **halt** | 45 | 18 |
| Rounds of 15 s | | **halt** | 54 | 438 |
| One dealer 1.8 s slow, beside liars | | 15 | 22 | 26 |
| One dealer 4 s slow, beside liars | | 29 | **586** | 44 |

Ours is never the worst by far, except that it grows slowly. That is deliberate: a liar can use up a long turn just as a partition ends, which after ten minutes already costs 22 s ([bug 198](bugs/198-a-liars-long-turn-after-a-partition.md)).

Beside 21 liars who were chosen after the draw, at 64 seats for 15 minutes, the worst of 28 attacks gave a p99 of 1.25 s, and the longest hold was 5.5 s. No wait passed 230 ms.

At first a turn that sealed an earlier round's block counted as its proposer's success. Liars could then keep the waits down by voting only for their own blocks ([bug 199](bugs/199-liars-kept-the-waits-down.md)).
Such a turn no longer counts. The runs in whole nodes below came before that fix.

## In whole nodes

The commit "Run both ordering engines side by side, to compare them" chooses the rules by `SEALED_PATIENCE`, and slows syncs by `SEALED_SYNC_MS`. Its rehearsed rules are a rewrite, without the study's forwarded certificates and repeated dates.
Each cell is one run with 64 dealers. The runs of a row shared one machine, each on its own cores, and all were short of CPU.

| | Rehearsed | Capped | Ours | CometBFT |
|---|---|---|---|---|
| `lockers` at 1,000 a second, 10 cores: the worst p99, s | 60 | 28 | **6.4** | |
| `peak` at 400, 2 cores: saved of 26,145 | 4,352 | 6,630 | **10,323** | |
| `peak` at 400, syncs of up to 0.6 s: saved of 26,145 | 25,531 | 19,179 | **26,145** | |
| Its longest gap between blocks, s | **4.4** | 16 | 6.7 | |
| `peak` at 100, syncs of up to 3 s: saved of 6,571 | **4,076** | 501 | 2,479 | 513 |
| Its longest gap, s | **7.9** | 91 | 17 | 90 |

So ours stay. The rehearsed rules do better on very slow disks, probably because they remember a slow sync from one round to the next. That is the first thing to try.

Five of the seven runs with slow disks reported one or two violations, whose text I did not keep: all but capped at 0.6 s and ours at 3 s. A shorter repeat of ours at 0.6 s failed P8 alone.
Strangers were refused with `unconfirmed` in place of `not_authorized`, because a dealer that is locked on a block rules nothing out until it has stored that block. With every sync at exactly 3 s, seven idle nodes save a trade in 12 s.

## Whom to ask for a missing block

The liar `lone` shows a seal to one dealer that never saw the block. Over links of 8 ms it gave a p99 of 2.16 s, where the limit is 2 s.

| Tried | p99, s |
|---|---|
| Send that seal on at once. I had guessed that the delay was in spreading it. | 2.44 |
| Move to the back only the seats that were asked before the one that delivered. | 3.65 |
| Rank seats by how soon they last delivered, and credit a block that comes second. | **1.25** |

A trace showed the cause. Of 21 dealers that lacked a block, one often asked ten liars in a row and took 620 ms, and the next round needed it. Honest seats that answered second had lost their place, so the order never learned anything.

## The second design

On [the grid](grid.md) beside 21 dead dealers, a batch waited 1.0 s for its block, with gaps of 9 s. The simulator's `Starved` gives the same: every message, sync and call waits for a core, on machines of uneven speed.

**The dead counted as the quickest.** A turn that was passed over needed nothing, so the median of 64 seats was the lower quartile of the 43 that lived. Yet with 21 dead there is no room for a liar, and no reason to be impatient.
