# 178. On a slow disk, an erasure waits for other work on the secrets' files

**Status: fixed.**

**Found by.** An independent checker, on real processes at 6ccef66, with the scenario `erasure` of `one_machine.py` at 16 dealers and 300 trades a second.

**How it showed.** Two dealers on the slow disk kept the secrets of epoch 5 for 9.5 and 9.8 s after its closing block, where P12 allows 5. Unlike in what is open of [bug 106](106-erasure-waits-for-the-closing-block.md), the next committee had sealed a block, and both knew it within a second. Epoch 4 had closed 16 s earlier. The secrets went when the disk became quick again. All 23,954 trades were saved, and no other check failed.

**Cause.** An erasure overwrites an epoch's files at once, and then syncs and removes them one by one. The keeper ran one erasure at a time, so the next epoch's overwriting, which needs no sync, waited for all the syncs of the last. The test below shows this, and the run's times fit it. The run itself was not traced, so a write that the kernel held up is not ruled out there.

**Fix.** Each erasure runs in a goroutine of its own, and begins on the same condition as before. The keyring is unchanged: an erasure that finds it busy already overwrote the retired files and then waited its turn, as it does behind a save. Erasures take turns at the founding key. A failure of any of them stops the keeper, which waits for them all before it ends.

**Tests.** Without the fix, `TestSecretsGoInTimeThoughAnEarlierErasureIsSlowToSync` printed `5 s into epoch 6 the disk has the secrets of [5 6]`. It holds up the sync of a secrets file, of the folder and of the founding key in turn, and also loads what a loss of power would then leave. `TestAFailedErasureStopsTheKeeper` passes with and without the fix. In a trial that was not kept, four erasures raced a mending and a save 636 times on a real disk, under the race detector. None failed, left a retired file or harmed a later epoch.

**The rerun failed.** `make test-one-machine` was played once with the fix, at fd16a0f, with its limits unchanged. It had eight cores of 32, beside a run at full size, and the load average was 280 to 434. It printed `n11 ran for 6.6s with its keys of epoch 2 and the closing block`. Secrets of the other epochs stayed for at most 1.1 s, and key shares for 11.0 s. All 23,954 trades were saved, and no other check failed. The dealer was on the slow disk and knew of the next committee's seal after 0.6 s, and again its secrets went when the disk became quick. So there is a second cause, which may have had a part in the first run too.

**The second cause.** The likely one is the check for decay, which reads each secrets file every 5 s with `O_DIRECT`. On ext4 such a read holds up writes to its file until the device answers. We measured that apart from any node, on the scenario's kind of disk at 40 operations a second, with 80 threads that synced other files:

| The file that is overwritten | Longest overwriting |
|---|---|
| Is left alone, or is being synced | Under 0.01 s |
| Is read with `O_DIRECT` when clean | Under 0.01 s, and 1.5 s if 80 more threads read |
| Is read with `O_DIRECT` when it has unsynced writes | 8.7 and 8.8 s, and 11.9 s if 80 more threads read |

Files were overwritten one by one, oldest epoch first, so one such file held up the rest. By its log, a check was due at n11 about a second before its closing block. That run was not traced either, so this cause is not confirmed.

**The second fix.** The zeros first go in through a shared memory mapping, which does not take the file's lock, and into all files at once. The check begins no read of a retired epoch, and does not hold the keyring's lock while it reads. On the same kind of disk, with a direct read of 2.2 s under way, a write took 2.1 s and a store to a mapping took at most 0.2 ms, in three trials each. The sync and removal that follow still wait for the device.

Three other ways were considered. A read through the page cache would miss decay. Removing the file without overwriting it would not erase it. Suspending the checks during a handover would not cover a read that is already under way.

`TestSecretsGoInTimeThoughTheirFileIsSlowToVerify` models the lock, and without this fix printed `5 s into epoch 5 the disk has the secrets of [4 5 6]`. It now keeps its files on a real disk, since one in memory cannot be mapped. Its times are the same.

**The run with both fixes.** `make test-one-machine` had four cores, where it asks for eight, on a busy machine. Secrets stayed for at most 1.1 s in 45 erasures, all 23,954 trades were saved, and the lab found no violation. But the run failed the cross-check `P13 handovers finish`. One block took 52 s and eleven rounds of voting, beside slow disks, which was not traced. So the third and fourth calls of a round were both ordered during one handover. The specification says that such calls make one draw, and the cross-check wanted two. It now lets a call share a draw only in that case, with the same 100 s for each call, and the same record then passes.

**Cost.** Each erasure that waits overwrites the retired files ten times a second, with no sync. There is one for each epoch that closes while the disk is stuck. The keyring's own copy in memory still goes only when that wait ends.

**Attempts to break it.** An independent tester found no new fault, on real processes at 861a354. Each of nine runs had 7 dealers for about a minute, one submitter, and handovers called back to back, 93 in all. One run had no slow disk. In the others `strace` delayed the syncs and openings of secrets files, on two dealers unless stated.

| Fault | Result |
|---|---|
| An erasure's sync hangs for the whole run | The next epoch's secrets went within 1 s of the other dealers'. Without the fix they stayed for the remaining 55 s. |
| Syncs take 5 s, also with rounds of 5 s; or 3 s, in saves too | No secrets stayed over 1 s longer than on the other dealers. |
| Syncs take 1 s on all dealers | Handovers went on. Few trades were saved, with or without the fix. |
| Seven kills, four of them in the middle of an erasure | Every start succeeded. |
| Four `SIGTERM`s in the middle of an erasure | Each node ended within 9 s and started again. Secrets of an epoch that closed around that time went up to 5.6 s after the others'. |
| Two pauses of 25 s, over several epochs | No retired secrets were readable 4 s after waking. |

No node exited by itself or logged an error. Each run ended by killing all nodes, starting them and handing over. Then only the sitting epoch's files were left, and all 514 trades were rebuilt correctly. As before the fix, a dealer whose erasure hangs saves no new secrets until that ends. Not tried: a loss of power, I/O errors, heavy load, and the second cause.

A second tester checked the change to the cross-check. The old check was wrong, since 8315baf's specification already merged calls that come during one attempt. The new one excuses only a call that was confirmed before the earlier handover was seen to end, so it is as strict to within one sample of the watchers. The block of 52 s remains unexplained.

That tester also blanked whole, empty, sparse and missing files through a mapping on a full tmpfs, and raced 50,000 such erasures against truncation. The process never ended, and the files on the full disk kept none of their bytes.
