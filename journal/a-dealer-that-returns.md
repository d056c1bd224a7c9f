# Why a dealer that has lost files still waits for a quorum of others

**The problem.** [Bug 207](bugs/207-a-lost-watermark-follows-a-standby-into-its-seat.md). A dealer that lost either copy of its signing record abstains for two blocks. Beside f dead dealers those never come. **The halt stays.**

## A lost data folder

The watermark has the whole record, and is synced before any vote leaves. So it is enough, unless it is old.

| Option | Why not |
|---|---|
| [Trust any watermark](prototypes/trust-the-watermarks-record.patch) | A key folder from a backup, beside a new disk, has the same bytes. |
| Trust one that is level with the ledger's tip | On an idle ledger a backup is level too, and a liar can hide later blocks. Not built. |
| [Trust only the original file](prototypes/trust-only-the-original-watermark.patch) | Built, attacked and dropped. |

In the third, each mark named the inode that it was written to, and the time. A copy has another inode, and one that is written over the file gives it a later `ctime`. On real processes a wiped dealer then voted within a second.
We believed that only a snapshot of the volume could pass. **That was wrong.** An independent tester, a model, found three more ways:

- The key folder is copied to a volume of its own. After a reboot that volume and the data are not mounted, and the node finds the folder that was left behind.
- A backup by hard links is renamed into place.
- A backup that was made under a fast clock is copied back.

With two such dealers of four and no liar, 6 runs of 6 gave positions to two trades each. Under the present rule they abstained in 3 of 3.

**So no test of the file can do.** In the first way nobody has touched it. A file can show that the node once wrote it, but not that the node wrote no other since.
The dealer that was only wiped, and the one that signed on with another folder, have the same files and get the same messages. A rule that lets the first vote lets the second sign twice.

**What the halt buys** is less than we had thought. It stops a fork where nobody lies, as when mounts fail on many machines after a blackout. It does not stop f liars beside one old watermark.
That dealer counts its own height in its survey. The liars say that nothing has happened since, so it abstains at two old heights. They then show it those blocks, and it votes where it has voted.
`TestAnOldKeyFolderBesideAnEmptyDiskHelpsNoLiarToFork` shows that, as an expected failure of [bug 97](bugs/97-whole-machine-rollback.md). The threat model counts such dealers in both cases. We kept the halt because operators can end it, and a fork is for good.

## A lost watermark

Take four dealers: the returning R, an honest A, and B and C.

1. R has never voted. It loses its watermark. B is honest, and C is dead.
2. R, B and C seal a block that A misses. R is put back as it was, but for its watermark. B lies that it has seen nothing, and C is slow.

R and A hold the same bytes and get the same messages in both. To resume in the first, they must seal a block with B, and so they fork in the second.
Here the halt holds against liars too, since R knows that it may be old, and does not count itself. `TestAWinnerRestoredWithoutItsWatermarkHelpsNoLiarToFork` plays the second story.

**What could prove a record current** is a counter that cannot go back, as in a TPM, or the operator's word. The runbook's consent is the latter.
