# 40. Old keys forged a look-up, or a stream's old blocks

**Status: fixed in part.**

**How it showed.** A review gave a gateway the voting keys of epoch 1, which is beyond the fault model. After a `PendingError`, `Lookup` gave a member that was pinned to epoch 4 a receipt of epoch 1, for a trade that the gateway had dropped. Old shares of the chain key can forge a past committee likewise.

**Cause.** Nothing in a pin commits to the past, so an old block rested on its own committee's seal alone.

**Fix.** `Lookup`, in both SDKs, and the streams behind `Find` and `Settle` have 22 sitting dealers [confirm](../../docs/spec/reading.md#confirming-a-block) a header from before the pin, by the query that bug 11 brought. **`Read` is still open.** It cannot return a trade that is not saved, unless the thief also holds the delivery keys of the epoch just closed. But it takes the position, the time and the roster from a receipt that nobody has confirmed, and a forged one can make it fail. To confirm there too would about double the dealers' work for every read of an older trade, and was not attempted. The better cure is for every query to carry its header's hash, which dealers would have to keep in their index. Until then, `Lookup` and then `ReadReceipt` is safe.

**Tests.** Without the fix, `TestOldVotingKeysDoNotForgeALookUp` printed "Lookup gave a receipt of epoch 1 for a trade that is not on the ledger", `TestOldVotingKeysDoNotForgeAnOldBlock` failed for `Lookup`, `Find` and `Settle`, and `TestTypeScriptTakesNoForgedLookUp` got a receipt. `TestOldVotingKeysDoNotMisdateARead` is expected to fail.

**Cost.** A look-up of a trade from before the pin, and each page of such blocks in a stream, takes one more round trip, and 22 sitting dealers where one was enough. Each of them reads that block.

**Attempts to break it.** An independent review tried the other headers that a client takes on their seal alone, and three attacks worked with the voting keys of epoch 1.

- **The tip.** Dealers claim only a height, and until the first block after a handover any past epoch could have reached that height. Beside true claims, a forged header made `Resolve` give retired keys and `End` give too early a position, and TypeScript sent a trade to the retired keys (`TestOldVotingKeysDoNotForgeTheTip`, `TestTypeScriptTakesNoForgedTip`). A tip from before the claimants' epoch must now be the header that named them, which costs nothing.
- **Grants.** At such a moment a forged registry made `Settle` leave out a covered trade, with no error: "Settle gave the positions [3]" (`TestOldVotingKeysDoNotHideAGrant`).
- **Write-offs.** A forged registry made a read end with `written_off` (`TestOldVotingKeysDoNotForgeAWriteOff`, `TestTypeScriptTakesNoForgedWriteOff`), as this entry had admitted.

For the last two, the header of a registry is now confirmed if it is from before the pinned committee was named. An honest gateway that is up to date sends none such. A second review found that the gateway still passed such a registry on. So one quick sitting dealer with old keys could have its members refuse the registry again and again until the next block. A gateway now turns to another dealer if a header of its tip's height is not its tip. Without that, `TestOldVotingKeysDoNotKeepTheRegistryFromMembers` printed "the gateway passed on a registry that the keys of epoch 1 had sealed". A third review ran that test, and otherwise only read that change. It found no hole: a lower header is refused already, and so is a higher one from an epoch whose end the gateway knows. A true header of the tip's height is the tip, so no honest dealer is passed over. The review found no true tip or registry that the mends refuse (`TestAnHonestMemberIsServedJustAfterAHandover`), and on real nodes with four dealers, names resolved throughout two handovers. [Bug 11](11-forged-receipt-for-a-kept-draft.md) has the attacks on the confirmation itself. By reading: a client keeps a false past committee that the thief has shown it, and may then refuse that epoch's true receipts until it restarts.
