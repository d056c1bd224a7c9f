# 40. Old keys forged a look-up, or a stream's old blocks

**Status: fixed in part.**

**How it showed.** A review gave a gateway the voting keys of epoch 1, which is beyond the fault model. After a `PendingError`, `Lookup` gave a member that was pinned to epoch 4 a receipt of epoch 1, for a trade that the gateway had dropped. Old shares of the chain key can forge a past committee likewise.

**Cause.** Nothing in a pin commits to the past, so an old block rested on its own committee's seal alone.

**Fix.** `Lookup`, in both SDKs, and the streams behind `Find` and `Settle` have 22 sitting dealers [confirm](../../docs/spec/reading.md#confirming-a-block) a header from before the pin, by the query that bug 11 brought. **`Read` is still open.** It cannot return a trade that is not saved, unless the thief also holds the delivery keys of the epoch just closed. But it takes the position, the time and the roster from a receipt that nobody has confirmed, and a forged one can make it fail. To confirm there too would about double the dealers' work for every read of an older trade, and was not attempted. The better cure is for every query to carry its header's hash, which dealers would have to keep in their index. Until then, `Lookup` and then `ReadReceipt` is safe. The proof of a write-off is not confirmed either, so the thief can pass off as written off a trade whose read has failed at every gateway.

**Tests.** Without the fix, `TestOldVotingKeysDoNotForgeALookUp` printed "Lookup gave a receipt of epoch 1 for a trade that is not on the ledger", `TestOldVotingKeysDoNotForgeAnOldBlock` failed for `Lookup`, `Find` and `Settle`, and `TestTypeScriptTakesNoForgedLookUp` got a receipt. `TestOldVotingKeysDoNotMisdateARead` is expected to fail.

**Cost.** A look-up of a trade from before the pin, and each page of such blocks in a stream, takes one more round trip, and 22 sitting dealers where one was enough. Each of them reads that block.

**Attempts to break it.** None yet.
