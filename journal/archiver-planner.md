# The archiver decides apart from its I/O

**The problem.** Each fix of the archiver had added a flag in the midst of a loop that also listed, read and put. A file's state was in 18 fields, and nothing said which of them could hold together.
The rule that matters, that nothing is dropped without a true copy that will last, could be tested only through a whole archiver, whose last checks before a drop hide some of the faults before them.

## The options

| Option | Result |
|---|---|
| One `Step` for the whole archiver, with one driver, as in `catchup` | On paper. Each archive has a loop of its own so that a dead one holds up no other, and a refill takes minutes. One driver would have to run steps at once, which changes the order of requests. That is no longer a change that alters no behaviour. |
| A planner in a package of its own | On paper. The compiler would keep it pure, but tests that must not change reach into the stocks. A test looks for clocks, contexts and locks in its files instead. |
| **One planner, which each loop asks for its next step** | Chosen. The loops and their timing stay as they were. |

## What changed

| | Before | After |
|---|---|---|
| A file | `listed`, and a time `verified` that might be zero | Unknown, absent, listed or verified. One function raises it. |
| A copy | `sound` and `forged` | Unread, sound or forged |
| A file that is made again | `young`, `mended` and `skim` | A probation is owed, running or neither. The depth is part of a look's aim. |
| An archive's refill | `stranded` and `refusing`, set in two steps | Untried, stranded or refused |
| `vouched` | Stored in two places | Follows from the mark |
| Who changes a stock | Closures in five files | The planner's files alone |

**An archive did not get one state.** We had expected it to be answering, away, unsafe, refusing or lying. But a node must remember that a folder was unsafe while it is away, and that a store lied while it refuses.
To merge those would change when a node offers keys. A dropped file also keeps its flaw beside its state, since the flaw is what others are told, and outlasts any look.

The checks of `drop` stay as they were, as a second opinion. The order of a survey, the tokens that tell two archives apart, and the volumes kept for absent nodes are still decided in their loops.
The product grew from 2,883 lines to 3,254, where a review had expected to save 500 to 800.

## Whether behaviour changed

No existing test changed. We also played 60 seeded lives of one node on both builds, with faults of two archives and of the other seats, and twelve restarts each. Chance and the loops' phases were fixed in both.
Each recorded every request with its simulated time, and every 7 s the base, the mark, the gauges, `Whole` and `Fit`. That is 733,536 lines.

| Compared | Lines that differ |
|---|---|
| Two runs of the old build | 7 requests |
| The old build and the new | 2 requests, and 55 that the old one made as it stopped, with a context that had ended |

No recorded state differed. The lives had no siblings, folders or write-offs, which only the package's other tests cover.

## What the tests catch

`TestThePlannerDropsOnlyWhatHasLastedAndWasLatelyReadBack` plays the planner alone on 100 seeds, with siblings that put and an archive that loses, spoils and fails.
`TestNothingIsDroppedWithoutATrueCopyThatWillLast` plays a whole archiver on 12.

| Taken out | The planner alone | The whole archiver |
|---|---|---|
| A reading counts only for a copy that has lasted | Caught | Missed |
| A copy must last for the wait | Caught | Missed |
| A reading goes stale | Caught | Missed |
| Volumes are ready only in order | Caught | Missed |
| A listing is not enough | Caught | Caught |
| A forged copy does not count | Caught | Caught |
| Every archive needs a copy | Caught | Caught |
| The last epochs stay on the disk | Caught | Caught |
