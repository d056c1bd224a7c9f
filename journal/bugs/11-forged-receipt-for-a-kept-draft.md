# 11. Old voting keys forged a receipt, and the outbox deleted the only draft

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** A review gave a gateway the voting keys of epoch 1, which is beyond the fault model. A member pinned to epoch 4 made a trade, crashed, and called `Outbox.Flush`. It took a receipt of epoch 1 for a trade that was never saved, and dropped the draft. `UnmarshalDraft` and TypeScript's `save` were open likewise.

**Cause.** A receipt from before the trade was made is refused, but a kept draft does not record when it was made. Recording that would not do, since the keys of the epochs through which a draft waits grow old too.

**Fix.** When a receipt is of an epoch before the first one that this call split the draft for, 22 sitting dealers must [confirm its block's header](../../docs/spec/reading.md#confirming-a-block). That is a new kind of query, in Go and TypeScript. The review had tried a read of the trade by the vault road. That kept a draft in the outbox for ever if its batch was written off, and could not check another member's draft. A confirmation needs only the header, which every node keeps.

**Tests.** Without the fix, `TestOldVotingKeysDoNotForgeAReceiptForAKeptDraft` printed "Flush, which has now deleted the draft, gave a receipt of epoch 1 for a trade that is not on the ledger", `TestLiarsCannotConfirmAForgedReceipt` printed "Save took a forged receipt of epoch 1", and `TestTypeScriptTakesNoForgedReceiptForAKeptDraft` got a receipt in place of an error. Three more guard the fix itself: `TestAKeptDraftThatIsSavedLeavesTheOutbox` (also when written off), `TestAnOrdinarySaveAsksTheDealersNothing`, and `TestDealersConfirmOnlyTheirOwnBlocks` on real nodes.

**Cost.** Saving a draft again in a later epoch takes one more round trip, and 22 sitting dealers where one was enough. A new trade pays nothing, even across a handover. The format of a query gains one case.

**Attempts to break it.** An independent review tried to forge a confirmation at 64 seats, with 21 liars and a gateway that copied their answers to other seats and added honest answers about the true header. The count stayed at 21. It tried to block one with 21 liars of each of ten kinds and 21 dealers down, in Go and TypeScript, and that took two queries at most. On real nodes a bare threshold confirmed after a restart (`TestAThresholdOfDealersConfirmsOldBlocks`). Those attacks went by `Lookup`, which shares the query with `Save`. By reading only: the query carries a random key and a height, so dealers learn that some caller of that gateway asks about that block, but not who, nor which trade. Overload was not tried.
