# 239. On slow disks, a winner that missed its handover is slow to return

**Status: fixed in part.**

**Found by.** [The promise check of 653d9eb](../check-of-653d9eb.md#what-was-missed), in the scene `winner-cut-off` on a saturated disk.

**How it showed.** Beside f dead dealers, saving resumed 20 s after the cut healed, where P18 promises 10. The winners voted after 7 and 10 s, and a gateway had a quorum after 15 s.

**Cause.** The first guess was the engine's waits. They cost nothing in a simulation of the scene with four whole nodes, in which every sync takes 500 ms.
There the winner voted after 9.5 s, took a batch after 15 s, and the receipt came after 19.5 s. That matches the real run, whose syncs were not timed, so its cause is inferred.
The first receipt waits for a chain of about 39 syncs, where an ordinary save waits for 4.

| Step | Syncs before | After | Change |
|---|---|---|---|
| Store the blocks up to the closing one | 4 | 4 | |
| Begin the signing record | 4 | 3 | The watermark is written beside the file |
| Save the epoch's secrets, and note the seat in the key file | 5 | 5 | |
| Make the folder of key shares | 1 | 1 | |
| Open the signing record | 5 | 2 | One each: its folder is not made again, nor synced twice, and the watermark is written beside the file |
| Change the round, and order the late offer | 4 | 4 | |
| Erase the old node key, and save the shares from escrow | 6 | 6 | |
| Wait for the gateway's next try | 1 | 1 | This is up to a second, and no sync |
| Begin the round's log of spares, and acknowledge | 6 | 4 | One each: their folder is not made again, and a log that is synced closes with one sync |
| Order the trade | 3 | 3 | |

**Fix.** The six syncs above are gone from the chain. They were read from a trace of each build, and the changes were not timed one by one. Four of them also delayed the first block of every new committee.
Nothing is signed or sent sooner in relation to what is durable. The two copies of the record may now reach the disk in either order at a start, as they always could at a vote.

These are the seconds until saving resumed, in four simulated runs of each build.

| A sync takes | Before | After |
|---|---|---|
| 250 ms | 10.0 to 10.8 | 9.0 to 9.4 |
| 300 ms | 12.4 to 12.7 | 10.8 to 11.5 |
| 500 ms | 19.5 to 20.0 | 16.2 to 18.2 |
| 1 s | 38.7 to 40.6 | 33.0 to 36.0 |

**What is open.** P18 still fails in this scene if a sync takes much over 250 ms. By reading, about eight more syncs could go: the three that make the overwriting of an old secret durable,
the two that write again a record which this process has just made, and three for logs that could be begun ahead of need. That would still be over 12 s at 500 ms, and the first five guard erasure and signing. So none was tried.

**Tests.** `make test-slow-disks` runs the scene. `TestSavingResumesWithinTenSecondsOnVerySlowDisks` is expected to fail, and `TestSavingResumesWithinTenSecondsOnSlowDisks` holds P18 at 200 ms.
`TestOpeningSyncsOnlyTheNewFileAndItsName` fails without the fix. `TestALossIsRememberedThoughOnlyTheMirrorWasWrittenAgain` tries the new order of the two copies.
