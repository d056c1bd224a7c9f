# 88. The honest holders of a trade cannot serve it if they missed its seal

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, and an independent review of storage, both at 1724c7b.

**How it showed.** Two reviews found it in simulation, with no liar. Some dealers see a block sealed, the gateway issues the receipt, and they go down before their precommits reach the others. The threshold that is left holds the shares, and every read ends with `0 dealers answered` until a quorum is back. Settlement gives nothing either. If the block closed an epoch, no earlier trade can be read.

**Cause.** A dealer serves only trades of blocks that it has, fewer than a quorum cannot seal the block again, and nodes took blocks only from nodes. The gateway had the block and the reader had its seal, and neither offered it.

**Fix.** When such a question falls short and no block has come for a second, a gateway sends its last block to the sitting dealers, by the one-way method `sealed`. That first fix did not help once every gateway had restarted, since a gateway keeps nothing on disk.

So both SDKs now put a failed look-up or read again with the seal that it depends on: the receipt's, or the closing one in the proof of the committee. The gateway verifies it and sends it on by the method `seal`. A dealer that precommitted the block takes the body from its copy of the lock, which needs no running engine, and the rest fetch the block from it. `sealed read` takes `--receipt` for this. [The specification](../../docs/spec/reading.md#showing-the-seal) has the rules and the rations.

A gateway that had the block without its manifests made no such offer, which is [bug 160](160-a-last-block-without-its-manifest.md).

No fix exists for the case that nobody in reach has the seal, and no member who has it asks. Nothing then tells the block from one that was locked and will be replaced, so serving from a lock was rejected. Nor can a seal give a new committee the body of a closing block that none of it voted on: a gateway, a node or an ex-dealer must supply that.

**Tests.** `TestTheHoldersServeATradeWhoseSealTheyMissed`, `TestTheHoldersServeATradeWhoseSealOnlyItsReaderHas`, `TestAThresholdServesATradeWhoseReceiptOutranItsBlock` and `TestAThresholdThatMissedAClosingBlockServesOldTrades`, each with a control. Between them, each fault runs with nothing restarted, with the gateway restarted, and with the dealers restarted too. Further cases have only one dealer precommit, the reader start from the trade's ID, and a gateway show 1,000 forged seals. In `TestAnExDealerBringsNewDealersTheClosingBlockThatAReaderShows` the closing block seats other nodes. All run in simulation, at 4 and 7 seats. With the gateway passing no seal on, all eleven cases with a missed seal and a restart failed, with `0 dealers answered`, `too few dealers answered` or `this gateway has not caught up with the ledger`.

`TestForgersCannotCrowdOutAReadersSeal` and `TestOneGatewayCannotUseUpAnothersOffers` check the rations. `TestAFailedQuestionIsPutAgainWithItsSeal` and `TestTypeScriptPutsAFailedQuestionAgainWithItsSeal` check that each SDK shows the right seal and no other. Without the SDKs' part they printed `the dealers lack that block`. The rig `hideOutcome` in `internal/node` hides both new messages too, or a gateway could reveal the outcome that its tests hide. None of their assertions changed.

**Cost.** Two new methods between gateways and dealers, and a new field of `Lookup` and `Read`. A question that is put again after `unavailable`, or after too few answers, grows by 3.2 KB. A save sends and waits for nothing more, and its client notes the receipt's header in memory. While the ledger stands still and reads fall short, each gateway sends each dealer one block and one seal a second.

**Attempts to break it.** An independent review had a lying gateway send four dealers 1,200 forged next blocks by the method `sealed`, between honest trades. The dealers refused them, and the ledger went on: `TestAGatewayCannotOfferAForgedBlock`. Each cost a dealer the check of a seal, and they have since been rationed. By reading, the last block is enough, since any threshold includes a dealer that voted for it and so has the one before. The review also checked that `hideOutcome` was as strict as before.

An independent review of the showing of seals found a way round it. A reader showed its seal only after an attempt had failed, and liars who answered one at a time, each after 2.8 s, put that off. At 64 seats in simulation the read took 66 s, and `sealed read` gives up after 30. Both SDKs now show the seal as soon as one query falls short, and the same read takes about 6 s. Without that, `TestLiarsCannotKeepAReaderFromShowingItsSeal` printed `the read took 17.2s` at 16 seats (`-stall-seats 64` gives the full size), and `TestTypeScriptShowsItsSealOnceAReadFallsShort` printed `22 queries came without the seal`. This mend has had no second reader. In that test the holders and the gateway lose power, and in one case the holders' disks are too full for voting. Neither stopped the read.

By reading only, the review found no fork and no way past a revocation: a shown seal takes the path of a pulled block, and changes neither the watermark nor whether the dealer answers. It found that a seal which a lying gateway has marked can tell lying dealers that one member is asking, which [the specification](../../docs/spec/reading.md#showing-the-seal) now says. It checked that `hideOutcome` hides no less than before.
