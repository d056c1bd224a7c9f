# Erasing on time, on a slow disk

## The problem

An epoch's secrets must be gone 10 s after the next committee's first block, and the check allows 15. On VMs whose disks were held to 40 operations a second, the slowest erasure took 14.4 s at 5be602e
and 16.3 s at a71d42f. We had called the first a close call and gone on, which was wrong: it left no slack.

Our first explanation came from reading the code: at 10 s a node replaces its secrets file, closes the term and removes the key shares, one after another. The late node's log showed that this was half of it.
When its 10 s ended, it was in the middle of saving its keys for the *next* handover. One goroutine does both, a save is three syncs, and a sync took about 1.3 s. So the erasure began 2.3 s late, and took 4.5 s more.

## Options

| Option | Outcome |
|---|---|
| Remove the key shares without waiting for the file | Not built. In the failed run the file alone took 13.2 s, so this would have passed with little to spare. |
| Begin sooner, by the time that syncs lately took | Not built. It is a guess, which a disk that has only just slowed defeats, and it shortens the grace. |
| **Erase from the disk at the start of the grace, and serve the grace from memory** | Kept, af33c99. |
| And let an erasure go before the other work of a new epoch | edab7e0. Not enough, and since replaced. |
| **A file for each epoch, overwritten in place by whoever sees the block** | Kept, ebf0565. We had first turned it down, as it changes the files and they can no longer be saved in one step. |

The grace is only there so that readers can finish by key shares, which is faster than by the vault. Nothing needs it to survive a restart. The node already wrote its secrets file at the start of the grace, to record a deadline;
af33c99 had that write leave the secrets out. The key shares stay on the disk for the 10 s, under a key that is only in memory, and a timer removes them with no sync before it.

That also removed the saved deadline, the rules for a clock that goes back, and one save in each handover. The draw share and the re-sharing key, which readers never needed, go 10 s sooner.

Any write of a shared file needs a sync before its rename, and waits for the one before. So in the end each epoch got its own file (`internal/storage/keyring`), which can be zeroed at once, by a goroutine that does nothing else.
The files need no common step: each is as some earlier save left it, which is all that a crash ever promised.

It costs this. A dealer that sits again saves two files at the close, so six syncs come before its first vote where three did. An older build cannot be gone back to. And a dealer that restarts within the grace serves no more key shares of the old epoch, and its readers take the vault road.

## Figures

One dealer of four, in one process, with a sleep added to each of its syncs. Seconds from the first block until neither secrets nor key shares can be seen on the disk; one run each.
The probe was a variant of `TestTheGraceNeedsNoSyncToEnd` and is not kept. It can overstate by one sync.

| A sync takes | The disk is slow from | 00ff582 | af33c99 | edab7e0 |
|---|---|---|---|---|
| 1.3 s | 2 s into the grace | 16.7 | 10.0 | 10.0 |
| 1.3 s | the close of the epoch | 24.4 | 10.4 | 10.0 |
| 1.3 s | before the handover | 28.3 | 11.7 | 10.0 |
| 2.5 s | 2 s into the grace | 22.7 | 10.0 | 10.0 |
| 2.5 s | the close of the epoch | 25.2 | 10.0 | 12.5 |
| 2.5 s | before the handover | 52.5 | 22.5 | 10.0 |

With real processes on ext4 held to 40 operations a second, 16 dealers and 300 trades a second, the slowest erasure took 20.1 s at 00ff582 and 10.4 s at af33c99.
With 64 dealers, 1,500 trades a second and a quarter of the disks slow through the whole handover, a sync took 3 to 5 s. There edab7e0's design (run at dd06471) took **25.3 s and failed**, and ebf0565's took 10.4 and 10.6 s in two trial runs.
[earlier-checks.md](earlier-checks.md) has the command and the full check.

## Wrong guesses

- **That the failed run was the worst case.** It was the mildest: a disk that is slow from the start took 28 s.
- **That af33c99 was enough.** It passed the run that had failed, but it had moved the hard case to the start of the grace. A dealer that sits again first saves its new shares, opens a term and starts its engine, eight syncs in all,
  and the erasure came behind them. With edab7e0 it waited for the step under way, at most three syncs, and then one of its own.
- **That four syncs were few enough.** Our probe's slowest sync was 2.5 s, and the check's disk was slower. One run passed by 22 ms, and the next failed. We had twice made the wait shorter where we could have had none.
- **That the planted bug would carry over.** Doubling the grace no longer showed in the usual trial, since its blackout now ends every grace. That trial keeps a planted delay which survives a restart, and the long grace has a trial without a blackout.

## What remains

The checks see the file system, not the platter. The zeros are durable only after a sync, which may wait for one save, so on such a disk that comes later than 10 s. If power is lost first, the next start erases the file again.
Removing the key shares' folder can wait for the file system's journal. By then they are under a key that exists nowhere.
