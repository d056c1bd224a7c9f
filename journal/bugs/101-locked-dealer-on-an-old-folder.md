# 101. A locked dealer on an old folder, beside 21 silent liars, stopped ordering

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 6](06-old-folder-signs-twice.md).

**How it showed.** An independent review of [bug 6](06-old-folder-signs-twice.md) gave the simulator's dealers a watermark, and put back an older engine folder after 30% of their crashes. In 4 of 40 seeds no block came once the liars fell silent. The liars had completed a polka for one dealer alone, or for a few, and each of those had then lost it with its folder.

**Cause.** The watermark bound a dealer to its past, but did not keep what it needed to go on from there. That stopped ordering in three ways, since the other 42 are no quorum.

- It kept the lock, but not the block or the polka. So the dealer prevoted only for that block, and could not make the others do so.
- The dealer had signed at the next height, and only it and the liars had the seal of the block before. It could neither fetch that block nor vote for it again.
- Its two records contradicted each other, so it could not repeat its last vote, and the others waited for that vote. This showed in one seed of 300 once the first was mended.

**Fix.** The dealer cannot give up its lock, since 21 of the 42 may be liars and the block sealed. The polka alone would not do either, because the others drop a block after four rounds. So the locked block with its polka, and the last block with its seal, are kept [beside the watermark](../../docs/spec/storage.md#the-watermark). A dealer that cannot repeat a vote enters the next round, and the others stop waiting for it once theirs is overdue. No rule for what a dealer may sign has changed.

**Tests.** Without the fix, [ALockedDealerOnAnOldFolderStopsNothing](../ibft-tests.md) and both cases of [AVoteThatCannotBeRepeatedStopsNothing](../ibft-tests.md) printed `no block in a minute`. `TestADealerOnAnOldFolderKeepsASealThatItAloneHad`, on whole nodes, printed `never had the block that was hidden`. `go test ./internal/node/order -run Unscripted -watermarks -old-folders 30` halted in 7 of its first 60 seeds before, and in none of 500 after. `make test-ordering` now runs that too.

**Cost.** Three files of up to 2.1 MB beside a dealer's key. Each block is written there twice and synced twice, each time in parallel with a sync that the dealer already waited for. So a slow disk under the key slows every block, and a full one stops the node. A review measured a save's wait on real processes, in alternate runs with and without these writes. At 4 dealers and 50 trades a second the median was 69 to 71 ms with them and 68 to 71 ms without, and the p99 was 120 to 237 ms against 118 to 160 ms, in four runs each. At 7 dealers and 200 a second the median was 78 to 94 ms against 83 to 87 ms, and the p99 130 to 170 ms against 170 to 205 ms, in three runs each. That is within the noise of a busy machine, on whose one disk a sync took 0.2 ms. A slow disk and large blocks were not measured.

**Attempts to break it.** An independent review found no hole.

- It cut the power at every write of the three files, flipped a bit in each byte, removed them and filled their disk. `TestPowerFailsAtEveryWriteOfABlock`, `TestADamagedOrMissingBlockIsIgnoredAndWrittenAgain` and `TestAFullDiskLosesNoOtherBlock` are kept.
- Unscripted liars beside old folders and losses of power on both disks, now also with false doubts and failing links, caused no fork and no halt in 350 new seeds.
- In 72 simulated runs liars doubted each date and claimed the next round, to all dealers or to some, on a timely network or beside a slow, deaf or absent dealer. None stalled, and on the timely network no honest round was lost.
- On whole nodes, a dealer that alone had the seal of an epoch's closing block came back on an old folder, and gave that block to the others. This was run once.
- By reading, the files hold only blocks and votes, which every dealer is sent, so they have nothing to erase. A dealer whose copy is damaged while its folder is also old can still stop ordering as before.
