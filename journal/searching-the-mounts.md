# Searching the histories of a dealer's two folders

**The problem.** Late mounts forked the order twice ([925](bugs/925-late-mounts-forked-the-order.md), [955](bugs/955-a-stand-in-took-the-votes-of-a-running-dealer.md)), and each fix added a check.
An independent tester, a model, read the second fix and forked it a third time ([958](bugs/958-a-volume-that-left-amid-a-start.md)). Each check had looked at the folder at another moment.

## One invariant

Only the watermark that lies with the node's key ever records a vote, and nothing older takes its place. Given that, the data folder may be as old as it likes.

| Option | Result |
|---|---|
| Look for the key again just before a watermark is confirmed | On paper. If the volume left before the keeper had noted its mount, the keeper writes the key beneath it, and the look succeeds. |
| Never vote without a key beside the watermark | On paper. It is the simplest, and ends the limit for old stand-ins. But a dealer that has lost only its key file is promised a vote. |
| Keep the draft's handle, and never open the new file by name | On paper. It closes one gap of three. |
| **Pin the folder from the look for the key until the watermark is open, and decide in one function** | Chosen. It replaced `WatchVolume`, `Doubt` and the node's three tests for a missing key. The scripts of all three forks then gave one receipt each on real processes. |

The price is that a start fails if a volume moves under it, and must be repeated.

## The search

The tests are in `internal/node/mounts_*_test.go`. Two mount points in memory each show a volume, or whatever was written beneath it, and an open file stays with its folder.
The watermark, the signing record, the table of permissions and the node's loading and confirming of the watermark are the real code. The keeper, the history and the engine are models.

- **The first rule** is checked whenever an engine opens: its record must forbid every step that the dealer has signed, and hold its lock. Each commit must also be in the true watermark.
- **The second rule** ends each history. With its volumes back the dealer votes at once. It may wait for two blocks after a loss, a failed write, a move of the data's volume amid a step, or bugs 957 and 959.

| Test | Histories |
|---|---|
| Orders | Every sequence of two out of 17 kinds of run, from a fresh node and from one beneath which d4cfc1f8 left a stand-in. Three different starts follow each. |
| Mishaps | A move of the volume before each call of a file system, and a loss of power at each write, in a run with votes and a handover, for each way of mounting |
| Losses | 240 combinations of losses around a handover, and 54 in which the dealer starts an epoch behind |
| Seeds | 200 histories of 50 events, and 50 in which blocks come late. One that fails is shortened. |

`make test-ordering` goes one run deeper, and tries 10,000 seeds. Both passed.

| Taken out | Caught by |
|---|---|
| The fix of 925: a stand-in is confirmed | Orders, mishaps and seeds |
| The fix of 955: a running node writes over a stand-in | Orders, mishaps and seeds |
| The doubt of a stand-in from an older seat | Orders, but only once each commit was looked for in the true watermark. A second signature lay too deep. |
| The doubt of one in a bare mount point | Orders and seeds |
| The fix of 958: the folder is not pinned | Mishaps |
| The doubt of one that is begun with no key | None, since the dealer always has a seat here. The watermark's own tests pin it. |

It found [957](bugs/957-a-true-folder-from-the-last-epoch.md) again at once, and a like halt for the key's folder ([959](bugs/959-a-seat-taken-without-the-key-folder.md)).
The losses showed that an abstention stops at an epoch's end ([960](bugs/960-an-abstention-stops-at-the-epochs-end.md)). We had suspected that from reading, and 2,000 seeds had not met it.

## A survey speaks for one committee

Bug 960 looked like an abstention that is cut short: the dealer should sign nothing up to height T + 2, and forgot that when block T + 1 closed the epoch. **That first guess was wrong.**
The bound of T + 2 holds because every quorum for that block meets the quorum that was asked. A new committee's quorums need not meet it, so they may have sealed any number of blocks.
The search had hidden this, since its dealer started at most one block behind. It can now start among an old committee, and fetch one block at a time.

| Option | Result |
|---|---|
| Keep T + 2 in the watermark, and abstain up to there in any epoch | On paper. It passes the test that found the bug, and signs twice at T + 3. It also needs a new field, which earlier builds take for damage. |
| Confirm at once, and doubt again if the next block closes | On paper. The doubt must outlast a restart, so it needs a new field too. |
| Stay unsure for as long as a handover runs | On paper. It is safe, but the dealer loses its vote for every block of the handover. |
| Trust only a survey of an idle handover, or one that a later block of its epoch has followed | On paper. It needs no argument about phases, but makes a node wait in a draw that is stuck, for no gain. |
| **The same, but wait only if the handover is dealing or giving notice** | Chosen. No block closes an epoch without an honest re-sharing, and that follows a sealed block which began the dealing. |

The planner now says where it found its quorum, and `Place.Bounds` alone decides what that proves. This also closed a second way in, which nobody had noticed:
a stand-in that got its key late was confirmed on a survey of any age, from any earlier epoch.

**What it costs.** A node with its watermark runs as before, so ordinary handovers do not change. One that has lost it, and catches up in those two phases, waits for one block in which it would have abstained anyway.
It then abstains for two, so for one more than before. If that block closed the epoch, a winner needs a quorum of the other new dealers, as it would have if it had started a moment later ([207](bugs/207-a-lost-watermark-follows-a-standby-into-its-seat.md)).

**Bugs 957 and 959 stay.** There the files are the same bytes as those of a backup that has missed votes of this very epoch, and no survey tells the two apart.

## What it leaves out

The [limits](../docs/spec/ordering.md#limits) are no events, or end the checking of a history. Nor does it have founders, late winners, a watermark that is restored alone, torn sectors, or the proofs of locks.
A reset only gives the node a key. The files of d4cfc1f8 are written by today's code with its checks turned off, since the formats are the same.
If the model of the keeper is wrong, so is the search: the mount notes and the key file's mending are tested only by their own package and by whole nodes.
