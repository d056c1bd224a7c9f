# Late blocks that make later blocks

## The problem

On [the grid](grid.md), `siege` had a worst p99 of 15 s, and `lockers` fell to blocks 4 s apart on starved machines. The suspect was a loop. A failed turn makes the next block larger, a larger block makes a round slower, the wait follows, and each faulty proposer uses that wait up.

Ordering's simulator could not show it, because every block cost the same. With `Full`, each call to the ledger now takes longer as its block grows, at 20,000 trades a second.
The simulator also gained the lab's lockers, dealers that are a second slow, and *framers*, who attack the new rules. With `Full` at 380 ms, 13 times this machine's old time, lockers gave a median wait of 5.8 s. The grid had 5.2 s.

## A cheaper round

`go test ./internal/node -run xxx -bench 'Round$' -benchtime 60x` times one dealer of 64 as it proposes, sends, checks and stores a block, with batches of 512. It leaves out the signing record.
The cells are median µs a round, in three alternating runs on a machine whose load was over 100.

| | 1,000 trades | 16,000 | 65,536 |
|---|---|---|---|
| Before | 1,696; 76,282 (a slow disk); 1,743 | 13,646; 22,204; 15,342 | 73,148; 76,049; 72,930 |
| IDs are hashed once, when the certificate comes, and a small table replaces the map of placed IDs | 1,325; 1,474; 1,899 | 12,567; 12,033; 10,323 | 47,095; 35,065; 33,959 |
| And the index loads 64 slots before it probes them | 2,213; 1,175; 1,277 | 11,148; 7,448; 7,648 | 32,542; 28,135; 23,559 |
| And buffers are sized before encoding | 1,201; 1,322; 1,784 | 6,899; 6,948; 7,527 | 26,633; 22,798; 22,442 |

A trade's part fell from 1.1 to 0.33 µs, and a full block's check from 28 to 7 ms. **A round still grows with its trades.**
Looking for duplicates when the certificate comes would remove about 40% of the rest, by the profile. It was not built. Every block and every other waiting batch can outdate such an answer, and a stale one gives a trade two positions.

## Shorter turns for faulty proposers

These are [rules 5 and 6](../docs/spec/ordering.md#timeouts). Neither changes anything while the wait is 210 ms, so the bounds for a quick committee stand.

A cell has a batch's median wait and its p99, in seconds. Each is the median over seeds 301 to 305, which no tuning used, in the scenario `loaded` of `load_test.go`. The flags `-patience` and `-full-block` choose the column.

| | `Full` of 380 ms, old rules | 120 ms, old rules | Rule 5 alone | Rule 6 alone | **Both** |
|---|---|---|---|---|---|
| No faults | | 0.28, 0.62 | 0.28, 0.49 | 0.28, 0.62 | 0.28, 0.49 |
| 21 lockers | 5.8, 12.5 | 1.7, 6.1 | 1.7, 6.2 | 1.0, 5.9 | 1.0, 5.8 |
| 7 dead, 14 slow | 3.5, 10.9 | 1.3, 4.6 | 0.94, 3.2 | 0.88, 3.2 | 0.83, 2.7 |
| 7 dead, 7 slow | | 0.44, 1.6 | 0.41, 1.2 | 0.42, 1.2 | 0.41, 1.1 |
| 21 mute | | 0.99, 6.3 | 0.84, 3.2 | 0.79, 3.1 | 0.79, 3.5 |
| 21 dead | | 0.72, 1.4 | 0.72, 1.4 | 0.72, 1.4 | 0.72, 1.4 |
| Framers, of whom 3 abstain | | 0.53, 2.1 | 0.57, 2.4 | 0.54, 2.0 | 0.55, 2.5 |
| `mix` | 35, 59 | 3.0, 18.6 | 3.1, 16.1 | 2.9, 18.3 | 1.9, 16.0 |
| `half` | | 2.8, 19.6 | 3.0, 18.3 | 3.7, 19.3 | 3.0, 19.7 |
| `lone` | | 2.6, 16.2 | 2.6, 14.7 | 2.9, 15.5 | 3.1, 14.6 |

The step from the first column to the second stands for the cheaper round, and is the largest gain.

**Liars that seal at the last moment lose nothing, and sometimes gain.** On seed 302, the median beside `half` went from 3.9 to 10.4 s, and beside `lone` from 4.6 to 9.4 s.
An independent tester, with `Starved` at 60 ms on one seed, had `mix` go from 6.0 and 19.4 s to 7.8 and 24.7 s.
The new test's limits were set from those runs. On one of three further seeds, 9002, the case with 14 slow dealers misses its 950 ms by 10 ms. The old rules give 1,130 there.

### What lost

[This patch](slow-rounds-variants.patch) has the first three, which ran on seeds 1 to 3 or 11 to 15.

| Option | Result |
|---|---|
| Bystanders get no time at all | Beside lockers the median was 0.8 s in place of 1.0. Framers cost two or three times as many honest turns, and could join rows of liars in a quick committee. |
| A turn that was cut short does not count as failed | Waits stayed lower, and up to twice as many honest turns were lost. |
| A seat is cut short only after its own timeout | It gains nothing in the first lap. Beside 14 slow dealers, the p99 was 4.6 s in place of 2.9. |
| The ledger decides who has no turn | Not built. Dealers hold different seals of a block, and a header does not say whose fault a lost turn was. |

## Waits across an epoch's change

A dealer that sits again now starts from its last waits, less the part that liars can account for. As a stand-in for epochs, the rules were reset every 128 turns over links of 70 ms.
In three minutes that lost 86 honest turns. With the waits kept it lost 20, about what the first start costs. Three seeds agreed.

**That helps renewals and small pools, and not the grid's handovers,** where nine new dealers in ten were standbys. They could start from the gaps between the last blocks' dates.
But bursts on an idle ledger would then give each of 21 liars a second, against the promise of 6 s for the row. The block that took 23 rounds has only the quicker check to help it.

## What is left

- **The onset sets the p99.** When liars stop voting, every step suddenly needs the slowest machine. Some 20 honest turns then fail before the waits may grow, since fewer could be a row of liars. I had guessed that cutting the lockers' turns would lower the p99, and it lowered only the median.
- **Liars that seal empty blocks at once keep the waits too short** on starved machines. `quick` costs about 36 honest turns and a p99 of 8 to 9 s, before and after.
- **Beside 21 dead, the waits do not change,** and only the cheaper round helps.

## Checks

The simulator passed with `-full` and 1,500 seeds of chaos, and with 3,000 new seeds. The search passed 163 new trials.

**One of 109 new storms failed** its check "whole nodes", on seed 113342000058. That seed also failed in 4 of 72 runs at the commit before these changes.
In the one that was traced, a node that had been replaced still reported one damaged record after ten minutes. The check excuses such a node's missing columns, and not its damaged ones. That is [bug 233](bugs/233-a-retired-node-stayed-damaged.md).
