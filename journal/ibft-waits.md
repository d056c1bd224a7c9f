# How long to wait for a round of IBFT

A liar's turn lasts until the most patient honest dealer tires, so whatever lengthens a wait serves liars. But a wait that is too short for an honest committee halts it. Two studies each proposed rules, and both had a cap.

| Rules | The usual wait | When turns keep failing |
|---|---|---|
| Rehearsed | Six times a trial block, a sync and a quorum of echoes. Failed proposers are passed over. | Every eighth turn gets up to 6 s more. |
| Capped | Twice the median turn, up to 3 s | Every eighth turn gets 6 s more, once a majority has failed. |
| Doubling, as in the paper | 220 ms | Each round gets twice the last. |
| Ours, at first | Twice the median turn, and twice the dealer's own write | Every eighth turn grows without bound, from round f + 1 or once a majority has failed. |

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

Ours is never the worst by far, except that it grows slowly. That is deliberate: a liar can use up a long turn just as a partition ends, which after ten minutes cost 22 s ([bug 198](bugs/198-a-liars-long-turn-after-a-partition.md)).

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

[The rules](../docs/spec/ordering.md#timeouts) now use two things that liars cannot forge: who is absent, and how long the dealer's own work takes. The rows above for "Ours" are those of the first design.

### Each rule's own gain

These are 64 seats, on seeds from 201, which no tuning used. A cell has a batch's mean wait and the longest gap between blocks, in seconds, and the honest turns lost in all runs.
The first four columns are three minutes with `Starved` at 30 ms, as in `TestAStarvedCommitteeLosesFewTurns`. In the last two, 21 dealers of a busy committee die, and a slow one becomes needed, as in `TestWaitsFollowASlowDealerAsSoonAsTheDeadMakeItNeeded`. Those are four runs of 40 s on seeds 1 to 4, which were tuned on.

| | No faults | 21 dead | 7 dead, 14 mute | 7 dead, 14 liars | Dead, and one 300 ms slow | 600 ms |
|---|---|---|---|---|---|---|
| First design | 0.55, 1.2, 89 | 1.9, 4.7, 110 | 2.1, 5.6, 65 | 4.3, 7.1, 96 | 2.3, 12.8, 86 | 4.3, 17.6, 86 |
| **Second** | 0.47, 1.1, 4 | 1.3, 1.8, 3 | 1.9, 5.1, 5 | 3.4, 6.0, 68 | 1.1, 1.4, 7 | 1.8, 2.6, 11 |
| Without the dealer's own past work | 0.57, 1.3, 97 | 1.3, 2.2, 4 | 1.7, 4.0, 39 | 3.0, 4.1, 75 | 1.1, 1.5, 6 | 1.8, 2.7, 9 |
| Without the absent | 0.47, 1.1, 4 | 1.3, 2.2, 7 | 1.8, 5.1, 5 | 4.6, 7.5, 85 | 2.6, 13.6, 86 | 5.0, 19.4, 89 |
| Without doubling | 0.47, 1.1, 4 | 1.3, 2.1, 4 | 1.9, 5.1, 5 | 3.4, 6.0, 68 | 1.1, 1.4, 7 | 2.5, 5.2, 58 |

Beside live liars the gain is within the noise between seeds, and the rule of past work costs time there, since liars use up whatever honest turns are given. It stays for the overloads, in which nobody lies.
No rule for waiting makes a block quicker. Beside 21 dead, each still waits for the slowest dealer two or three times.

| Smaller rule | Measure | Without | With |
|---|---|---|---|
| The next turn keeps a wait that a block needed | Links of up to 1 s: blocks in 200 s; messages a second | 15; 4,500 | 46; 2,400 |
| A seat's return cuts a long turn | The longest wait after ten minutes of partition, 7 seats, 16 seeds | 21 s | 6.1 s |
| Proposers that missed a round share its wait | Four mute proposers in a row | 1.05 s | 0.6 s |
| A proposer that has left its round is not waited for | Four lockers in a row | 1.04 s | 0.2 s |
| The least wait is 210 ms, and was 220 | The four mute ones at 64 seats, whose limit is 0.6 s | Just over | Under |

### What failed

- **An absent seat was taken for dead only if its last turn had been quick.** That passed every test, because the simulator's seats died in a calm. When they die in a busy spell, they keep their old needs for a lap, and the gap stayed at 13.6 s. Forgetting them after f turns gave 5.3 s. What stops a row of liars is narrower: a seat is not taken for dead if its last turn used more than the wary wait.
- **No bound on what the absent justify.** In a partition the absent are honest. One liar of four seats then doubled its turn with each lap, to 128 s. With a bound of 6 s, bug 154's third scenario took up to 11.9 s over 16 seeds, with 4 s 9.9, and with 3 s 8.7. It took 7.9 s before.
- **Counting a proposer that missed a round as timed out.** The liar `lure` leads a few dealers into a round early, so that all the others look late, and it grew those dealers' waits. Such seats are now only passed over.
- **Passing them over in a slow committee too.** One dealer that was 4 s slow then never had a turn, too few seats timed out, and the waits stopped growing.
- **Three or six times the dealer's own work.** With waits for a core of 60 ms and no faults, they lost 63 and 7 turns, where four times lost 31. Six made mute seats cost up to a third more.

Two ideas were not built. Timing the quorum of wishes would feed on itself, since one patient dealer lengthens what the others measure. Giving a dead seat no turn at all would save a sync and two hops in a third of the blocks, but dealers would have to agree on who is dead.

### In whole nodes

`sealed-lab run --dealers 31 --no-taps --safety-only` played 35 s at 100 trades a second. Ten dealers were killed at second 10, and from second 11 one more had the fault `slow`, with 200 ms.
The builds differ only in the waits. They shared nine cores of a machine whose load was 170 to 290. Every trade was saved, and no check failed.

| Run | The worst p99 in s, first design | Second | The longest gap in s, first design | Second |
|---|---|---|---|---|
| One after the other | **4.8** | 7.4 | 2.4 | **1.4** |
| Side by side | 12.6 | **5.4** | **0.9** | 1.0 |
| Side by side | 5.5 | **2.5** | 4.9 | **1.2** |
| Side by side | 6.6 | **2.5** | 4.0 | **0.9** |
| Side by side | 5.1 | **2.2** | 4.4 | **0.9** |

The load more than trebled between the two runs of the first row, which is why the rest ran together. The grid's stalls at twice the peak were not reproduced, so that rule 2 ends them is a guess.

### On the grid

With the second design, `dead_third` saved every trade, and its longest gap between blocks fell from 10.5 s to 1.4 s. That is one run of each. Two costs remain in `siege`, and neither cure was built.

- **After a handover, one full block took 23 rounds and 5.7 s.** Its check outlasted the least wait, and the last block stored had been small. Counting the check's time would let a proposer choose its own wait. Halving the block with each lost round would give liars no time.
- **Seven dealers that were 1 s slow each used up a wait of 1 s,** where honest turns took half of that. Passing over a seat whose last turn timed out would let liars bench honest seats.
