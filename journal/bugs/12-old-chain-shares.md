# 12. Old shares of the chain key fooled a running client or gateway

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** A review gave a gateway 22 shares of the chain key from epoch 1, which is beyond the fault model. A controller that had just traded in epoch 4, and had an honest gateway too, took a committee of epoch 2^40 and a receipt for a trade that was never saved. Its checkpoint then kept it from trading after a restart. One lying dealer misled a running gateway in the same way.

**Cause.** Proofs of constant size rest on the chain key, which never changes, and a verifier took any later committee that the key certified. Before such proofs it had gone from seal to seal, so this was a regression.

**Fix.** A verifier that knows its pin to have sat lately is [anchored](../../docs/spec/ledger.md#learning-committees). It then moves only by the pinned committee's own seal, and fetches missed epochs one by one, in Go and TypeScript. The review's version took the verifier's lock for writing after every receipt, which stops all other calls of a busy process each time; this one reads an atomic flag. It also anchors a member that only reads. Whoever is not yet anchored is still open to the thief, which is bug 95.

**Tests.** Without the fix, `TestOldChainSharesDoNotFoolARunningController`, `TestOldChainSharesDoNotFoolARestartedController` and `TestOldChainSharesDoNotFoolARunningReader` printed "Submit gave a receipt of epoch 1099511627777 for a trade that is not on the ledger". `TestTheChainKeyDoesNotFoolARunningGateway` printed "the honest gateway tells its members that epoch 8 sits, and not epoch 5", and `TestTypeScriptIsNotFooledByOldChainShares` "it took a receipt from the thief's committee". what is now `TestACheckpointNeverExpires` pins the cost.

**Cost.** One request of about 22 KB for each epoch missed, or 2 MB for a day away. One missed handover costs what it did. A gateway that was cut off fetches those epochs from every node that answers its search, so it may get each many times. An anchored client that 43 voting keys of its own pin's epoch have fooled no longer recovers by itself, but refuses the truth with `bad_committee` until its checkpoint is deleted.

**Attempts to break it.** An independent review tried the thief on members in other states, and fooled two kinds with "Submit gave a receipt of epoch 1099511627777". One had a recent checkpoint, but had been given a roster with a later pin, so the checkpoint was passed over (`TestOldChainSharesDoNotFoolAControllerWithANewRoster`, `TestTypeScriptWithANewRosterIsNotFooledByOldChainShares`). The other, in Go, had so far only looked up or followed, which never anchored it (`TestOldChainSharesDoNotFoolAMemberThatOnlyWatches`). A clock that had not been set also anchored a member at a committee of any age, from which it had to fetch every epoch since (a case of `TestACheckpointNeverExpires`). All three are mended, and a proven tip now anchors TypeScript too. A second review read these mends in both SDKs, and could not strand a member with them. A Go member with an old checkpoint, with or without a later pin, was served just after a handover, with a quorum and with only a threshold of dealers (`TestAnHonestMemberIsServedJustAfterAHandover`). So was TypeScript, three epochs behind and with a threshold (`TestTypeScriptIsServedJustAfterAHandover`).

It found no way to strand a member within the fault model. At 64 seats on loopback, 96 missed epochs took 0.3 s in Go and 6.9 s in TypeScript. So a TypeScript member that was away for over a week can outlast a call's default of 60 s, and goes on from where it was in its next call. By reading: a false committee that is dated now anchors whoever takes it, so the loss of recovery under Cost holds for newcomers too.
