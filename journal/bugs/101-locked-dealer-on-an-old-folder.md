# 101. A locked dealer on an old folder, beside 21 silent liars, stopped ordering

**Status: fixed.**

**How it showed.** An independent review of [bug 6](06-old-folder-signs-twice.md) gave the simulator's dealers a watermark, and put back an older engine folder after 30% of their crashes. In 4 of 40 seeds no block came once the liars fell silent. The liars had completed a polka for one dealer alone, or for a few, and each of those had then lost it with its folder.

**Cause.** The watermark bound a dealer to its past, but did not keep what it needed to go on from there. That stopped ordering in three ways, since the other 42 are no quorum.

- It kept the lock, but not the block or the polka. So the dealer prevoted only for that block, and could not make the others do so.
- The dealer had signed at the next height, and only it and the liars had the seal of the block before. It could neither fetch that block nor vote for it again.
- Its two records contradicted each other, so it could not repeat its last vote, and the others waited for that vote. This showed in one seed of 300 once the first was mended.

**Fix.** The dealer cannot give up its lock, since 21 of the 42 may be liars and the block sealed. The polka alone would not do either, because the others drop a block after four rounds. So the locked block with its polka, and the last block with its seal, are kept [beside the watermark](../../docs/spec/storage.md#the-watermark). A dealer that cannot repeat a vote enters the next round, and the others stop waiting for it once theirs is overdue. No rule for what a dealer may sign has changed.

**Tests.** Without the fix, `TestALockedDealerOnAnOldFolderStopsNothing` and both cases of `TestAVoteThatCannotBeRepeatedStopsNothing` printed `no block in a minute`. `TestADealerOnAnOldFolderKeepsASealThatItAloneHad`, on whole nodes, printed `never had the block that was hidden`. `go test ./internal/order -run Unscripted -watermarks -old-folders 30` halted in 7 of its first 60 seeds before, and in none of 500 after. `make test-ordering` now runs that too.

**Cost.** Three files of up to 2.1 MB beside a dealer's key. Each block is written there twice and synced twice, each time in parallel with a sync that the dealer already waited for. So a slow disk under the key slows every block, and a full one stops the node. The effect on latency was not measured.

**Attempts to break it.** None yet.
