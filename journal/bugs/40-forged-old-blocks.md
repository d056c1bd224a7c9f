# 40. Old keys forged a look-up, or a stream's old blocks

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** A review gave a gateway the voting keys of epoch 1, which is beyond the fault model. After a `PendingError`, `Lookup` gave a member that was pinned to epoch 4 a receipt of epoch 1, for a trade that the gateway had dropped. Old shares of the chain key can forge a past committee likewise.

**Cause.** Nothing in a pin commits to the past, so an old block rested on its own committee's seal alone.

**Fix.** `Lookup`, in both SDKs, and the streams behind `Find` and `Settle` have 22 sitting dealers [confirm](../../docs/spec/reading.md#confirming-a-block) a header from before the pin, by the query that bug 11 brought.

`Read`, in both SDKs, took its position, time and roster from a receipt that nobody had confirmed, and a forged one could make it fail. It now starts with `Lookup`. If the read then shows that the receipt's committee has left, which a member with an old pin could not know, it looks the trade up again. `ReadReceipt` and `Settle` confirm such a block once they have rebuilt the trade. They cannot replace it, so a forged one ends in an error there; a settlement that is run again has the later pin. A cheaper cure is for every query to carry its header's hash, which dealers would have to keep in their index. That was not built.

Three more things let the thief keep a true receipt from a reader.

- A client or a gateway kept a false past committee, and refused that epoch's true receipts until it restarted. When a check fails, a verifier now forgets the committees that it learned after they had left, and checks again.
- A verifier remembered its verdict on a seal without the committee that it had used, so the refusal outlived the false committee.
- A gateway asks its quickest dealer first, and would pass on that one's forgery at every retry. It now asks in random order for a minute after dealers have refused a confirmation.

Keys that are no older than a member's own pin still fool a call that hears only from the thief, as they can forge the next committee too. That is part of [bug 95](95-chain-key-fools-newcomers.md).

**Tests.** Without the fix, `TestOldVotingKeysDoNotForgeALookUp` printed "Lookup gave a receipt of epoch 1 for a trade that is not on the ledger", `TestOldVotingKeysDoNotForgeAnOldBlock` failed for `Lookup`, `Find` and `Settle`, and `TestTypeScriptTakesNoForgedLookUp` got a receipt. `TestOldVotingKeysDoNotMisdateARead`, `TestAReadOutlastsAForgedReceiptOfThePinsOwnEpoch`, `TestAForgedReceiptFromAFileIsNotRead` and `TestASettlementTakesNoForgedBlockOfThePinsOwnEpoch` each printed "gave a trade dated 1970". The second has only a threshold of honest dealers, beside liars. `TestTypeScriptReadsByNoForgedReceipt` and `TestTypeScriptReadsByNoForgedReceiptOfThePinsOwnEpoch` got a trade. `TestAFalsePastCommitteeDoesNotShutOutTheTrueOne` failed for `Read`, `VerifyReceipt` and `Find`, and `TestTypeScriptForgetsAFalsePastCommittee` with "seat 0 did not sign block 4". At a gateway, `TestAFalsePastCommitteeDoesNotShutOutTrueReceipts` printed "too few dealers answered", and `TestTheQuickestDealerCannotForgeEveryLookUp` "0 look-ups of 40 gave the true receipt". The last case of `TestTypeScriptStaysOnTheFirstRung` demanded a read on the ex-dealers' word alone, which is this bug. It now demands that read while the new dealers confirm and give no share, and a refusal while they are silent.

**Cost.** A look-up of a trade from before the pin, and each page of such blocks in a stream, takes one more round trip, and 22 sitting dealers where one was enough. Each of them reads that block. A read of such a trade now pays the same, so dealers answer two queries for it where they answered one, and the old committee alone can no longer serve it just after a handover. A settlement confirms the entries that are in its window at a handover. A liar can make a verifier fetch past committees again, and any member can make a gateway ask its dealers in random order. None of this was measured under load.

**Attempts to break it.** An independent review tried the other headers that a client takes on their seal alone, and three attacks worked with the voting keys of epoch 1.

- **The tip.** Dealers claim only a height, and until the first block after a handover any past epoch could have reached that height. Beside true claims, a forged header made `Resolve` give retired keys and `End` give too early a position, and TypeScript sent a trade to the retired keys (`TestOldVotingKeysDoNotForgeTheTip`, `TestTypeScriptTakesNoForgedTip`). A tip from before the claimants' epoch must now be the header that named them, which costs nothing.
- **Grants.** At such a moment a forged registry made `Settle` leave out a covered trade, with no error: "Settle gave the positions [3]" (`TestOldVotingKeysDoNotHideAGrant`).
- **Write-offs.** A forged registry made a read end with `written_off` (`TestOldVotingKeysDoNotForgeAWriteOff`, `TestTypeScriptTakesNoForgedWriteOff`), as this entry had admitted.

For the last two, the header of a registry is now confirmed if it is from before the pinned committee was named. An honest gateway that is up to date sends none such. A second review found that the gateway still passed such a registry on. So one quick sitting dealer with old keys could have its members refuse the registry again and again until the next block. A gateway now turns to another dealer if a header of its tip's height is not its tip. Without that, `TestOldVotingKeysDoNotKeepTheRegistryFromMembers` printed "the gateway passed on a registry that the keys of epoch 1 had sealed". A third review ran that test, and otherwise only read that change. It found no hole: a lower header is refused already, and so is a higher one from an epoch whose end the gateway knows. A true header of the tip's height is the tip, so no honest dealer is passed over. The review found no true tip or registry that the mends refuse (`TestAnHonestMemberIsServedJustAfterAHandover`), and on real nodes with four dealers, names resolved throughout two handovers. [Bug 11](11-forged-receipt-for-a-kept-draft.md) has the attacks on the confirmation itself. The same review found the false past committee, by reading.

A fourth review found a way round the mends of the tip and the registry. They trusted the closing header in the proof of the pinned committee, but a roster's pin holds no header, so the keys of the epoch before can prove the true committee by a false one. A newcomer's `End` gave too early a position, a read ended with `written_off`, and TypeScript sent a trade to retired keys (`TestOldVotingKeysDoNotForgeTheTipByThePinsClosingBlock`, `TestOldVotingKeysDoNotForgeAWriteOffByThePinsClosingBlock`, `TestTypeScriptTakesNoWriteOffByThePinsClosingBlock`, `TestTypeScriptTakesNoTipByAForgedClosingBlock`). That header is now confirmed too, unless the member went on by it from its last pin. So a member that has just started pays one more round trip between a handover and the next block, and a running one pays nothing. A member that has taken the false proof refuses the true tip until that block. This mend has had no second reader.

That review also had a lying gateway answer 384 concurrent reads and a settlement with junk, over 12 epochs, with two of seven dealers lying and two down. All were served, under the race detector. The liar made the member fetch about 380 committees where 12 would do, which is one for each lie. It checked the changed case of `TestTypeScriptStaysOnTheFirstRung`: the old one demanded the bug, and the rest is as strict as before. It only read the gateway's random order and the showing of seals, and found no read that they fail.
