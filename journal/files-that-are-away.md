# Files that are only away

**The problem.** A folder whose volume is not mounted looks like one that was wiped. At d4cfc1f8 a node that saw such a folder for a few seconds recorded the loss for good.
A stress test showed three results, each in every run: a halt after late data volumes ([800](bugs/800-a-record-that-was-put-back-still-abstained.md)), a halt after late key volumes
([801](bugs/801-a-late-watermark-was-overwritten.md)), and a share left in a mistyped folder ([802](bugs/802-a-mistyped-dir-kept-a-share.md)).

The rule that we wanted is that a start without a file, followed by the file's return, leaves the node where it would be had that start never happened.
That cannot fork the order in any new way, because the node then has the same two copies that an ordinary restart would have given it.

## The signing record

| Option | Result |
|---|---|
| Open no engine in a folder that is known to be a bare mount point | Not built. It misses a mistyped `dir`, and a node whose volume has really died would never vote. |
| Refuse an empty `dir` while the last one still exists | Not built. That is how an operator leaves a failing disk, by the runbook. |
| Store an abstention only in the copy that was lost | Built first, in 15 lines, and both halts ended. It failed `TestALossIsRememberedThoughOnlyTheMirrorWasWrittenAgain`, because any old file then ends the abstention. |
| **Store it in the watermark too, marked as provisional, and let only a file that is as late end it** | Chosen. Both halts end, and that test passes unchanged. |

Our first guess was that the third option loses nothing, since the watermark's copy still binds the dealer. That holds only while the watermark is current.
An operator who has rebuilt a machine from a backup of its key folder, and sees it abstain, may well go on to restore an older backup of its data. The fourth option goes on abstaining then.
Neither helps if both backups are of one moment, which is [bug 97](bugs/97-whole-machine-rollback.md) with or without the start between them.

The mark is one byte after the summary. A new field would have changed every record. With the byte, d4cfc1f8 reads all others as before, and takes a marked one for lost, which is safe.

That option was later narrowed ([926](bugs/926-two-backups-ended-an-abstention.md)). A copy that returns must now show just what the other does, and the file keeps a provisional abstention for a lost watermark in the same way.
We considered also accepting a file that is one write ahead. But a record may skip rounds and heights, so "one write" cannot be told from the two records.

**What still waits.** The two copies are written at once. If a crash lets only one write land, the true copies differ, and one looks like a backup.
That dealer abstains for two blocks, as it always did. It takes a crash inside that write and then a start without the volume, on enough dealers that their votes are needed.

## The watermark

A running node writes its watermark again if the file is replaced, so that restoring a backup under it does no harm. To stop at every replacement would have given that up.
So the node reads the new file, and compares. It writes over one that is older in every field, and stops for any other.

We considered merging the two in memory. But the node has by then decided much from the mark that it began with: whether it may answer, what it owes, and whether its key is lost.
Its lock is on a file beneath the mount, too. A new start decides all that again with code that is already tested.

## A stand-in for the watermark

The rule at the top speaks of one start. It missed that a node may also vote during that start, which leaves the absent file behind. For the data folder that is harmless, since it may always be old.
For the watermark it forked the order ([925](bugs/925-late-mounts-forked-the-order.md)), on d4cfc1f8 too.

| Option | Result |
|---|---|
| Give the two copies a shared random name, and abstain if the names differ | On paper. In the fork, the last start has the very two copies that the first one left, so their names agree. |
| Abstain at every start in a bare mount point | On paper. It ends this fork. But a node with an old watermark and no data would still tell too low a height, and that sets how long it abstains. |
| Never vote while either volume is known to be away | On paper. It misses a mistyped path and a bind mount, and a dealer whose data disk has died would wait for its operator. |
| **Never vote on a watermark that was begun without a key beside it** | Chosen. The true watermark then has every vote, and no note of mounts is needed. The script that forked gave one receipt for the position in both orders, and saving resumed once the volumes were back. |

A folder with neither key nor watermark already needs its operator, because the node is locked out. So the price is only that it does not vote meanwhile.

## The share in a wrong folder

| Option | Why not |
|---|---|
| Copy no twin into an empty folder | A wiped dealer would have one copy of its share until the next handover, whose secrets would then be left there instead. |
| Erase the former folder's secrets at once | During the mistaken start, the former folder is the true one. |
| **List the folders beside the key, and erase in each when the epoch ends** | Chosen. It also covers an operator who copies the data to a new disk and forgets the old one. |

The node overwrites those files and does not remove them, because a copy of the node may be running there, and would stop if a file vanished under its own erasure.

## Results

Each script ran on four real dealers. All three, and their controls, exited 0. So did three runs of three with data and key on one late volume at all four dealers, which had halted two of three.
