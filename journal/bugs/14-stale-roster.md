# 14. A member with an old roster encrypted trades to a stolen key, and was told that all was well

**Status: fixed.**

**Found by.** An independent review of a member's own machine, at 1724c7b.

**How it showed.** A review had the authority retire a stolen key and admit the member again, on real processes. A member whose roster file had not been replaced still resolved the name to the old key. `submit` exited with 0, settlement called the trade `retired_counterparty`, and the thief read it through a gateway that was kept on the old roster. The TypeScript client did the same.

**Cause.** Names were resolved from the roster file alone. Only settlement ever fetched a roster, and no client looked at the roster that its receipt's header names.

**Fix.** `Member.Resolve` replaces the offline `Ledger.Resolve`. It has a quorum of dealers prove the tip, fetches the roster that the tip names if need be, and keeps that in the profile. The review's first attempt took any sealed header, with which a lying gateway could still have had a trade sent to the thief. A draft that waited in the outbox is checked in the same way before `Flush` or a retry sends it, and is looked up instead if a party's keys were retired. `Submit` and the outbox judge each saved trade by its own block, and return `unknown_member` beside the receipt if it binds nobody. TypeScript does all this in `submit` and `save`. A trade that is in flight when the key is retired still reaches the thief, and is reported. Go's `Prepare` and `Save` take an address and check nothing, so their caller uses `Resolve` and `Binds`. A client that was given no roster fetches one. Only a roster of number 0, which the authority's commands cannot make, exempts a client from the checks; tests use those.

**Tests.** The transcript `stale-roster.txt` is the review's case. Without the fix the new keys got `not_authorized` for the trade. `TestANameResolvesToTheKeysInForce` has a running program, a gateway that hides the new blocks, a restart, a damaged copy and a roster that was never ordered. With the old lookup behind the new call, it printed "bob's trades would go to" the old keys. Without the fix `TestATradeThatBindsNobodyIsReported` printed "Submit gives <nil>", `TestFlushSendsNothingToARetiredKey` "Flush gave 1 receipts for a trade to a retired key", `TestTypeScriptSendsToTheKeysInForce` "bob's new keys cannot read the trade", and `TestTypeScriptSendsNoDraftToARetiredKey` got no error. `TestSavingADraftMakesNoOtherCall…` guards the cost, and printed "it made 3" when `Save` was made to ask for the roster in force. A first form of this fix made a draft that was saved already wait for a quorum, which `TestAKeptDraftThatIsSavedNeedsNoQuorum` now rules out: with the look-up taken out again, it printed "no quorum of dealers says which roster is in force". In `controller.txt`, the process that is killed while its trade waits for a quorum is now one that has the address already, since `submit` would wait before it sent anything. The rest of that transcript is as it was. `settlement.txt` and `newcomers.txt` each need a profile that lacks the newest roster, and now delete its fetched copy first.

**Cost.** A trade by name, and a kept draft, take one `Tip` call more: a round trip to the dealers, up to 50 ms in the gateway's batch, and 43 signatures to check. That was not measured under load, and the lab's load does not make the call. After each change of the roster every member that trades by name downloads it once, 3.6 MB at 40,000 members, unless its file was replaced. A client that has no roster and no file to keep one in downloads it at every start. Between the decree and the roster's arrival at a gateway, those members cannot trade. While no quorum answers, `submit` now fails before it writes a new trade to the outbox.

**Attempts to break it.** An independent review found two ways round.

- The fix exempted a client that was given no roster, although such a client can trade by name. After a restart its `Flush` sent a kept draft to a retired key, and `Submit` reported nothing for a trade that binds nobody. Such a client now fetches the roster and makes every check, in Go and in TypeScript. Without that, `TestAProcessWithNoRosterIsHeldToTheOneInForce` printed "Flush sent a trade to a retired key", and `TestTypeScriptWithNoRosterReportsATradeThatBindsNobody` got no error. A second review found no hole in this mend. With no roster, just after a handover and with only a threshold of dealers, `Flush` gave a saved trade's receipt (`TestAnHonestMemberIsServedJustAfterAHandover`). On real nodes with two dealers of four, a retried reference and a read succeeded too.
- Dealers sign only the tip's height. Just after a handover, a gateway with the voting keys of an earlier epoch put their claims beside a header of its own, which named an old roster. Both clients then took the retired key. That fault lay in the proof of the tip, and was mended with bug 40 (`TestOldVotingKeysDoNotForgeTheTip`). The attack then failed in both clients.

A gateway that hung, served an old roster or an empty proof, or gave one of five false errors could not keep a name from resolving beside an honest one (`TestOneGatewayCannotKeepANameFromResolving`). By reading only: `Tip` waits at no desk that yields to trades, so a flood of trades does not starve it; and a lying gateway can make a client take up to 190 MB of a false roster for each download, once the roster has changed. The changed `controller.txt` is as strict as before: the process still dies with its trade at a gateway, and the retry is still `sealed submit`.
