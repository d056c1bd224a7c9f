# 88. The honest holders of a trade cannot serve it if they missed its seal

**Status: fixed in part.**

**How it showed.** Two reviews found it in simulation, with no liar. Some dealers see a block sealed, the gateway issues the receipt, and they go down before their precommits reach the others. The threshold that is left holds the shares, and every read ends with `0 dealers answered` until a quorum is back. Settlement gives nothing either. If the block closed an epoch, no earlier trade can be read.

**Cause.** A dealer serves only trades of blocks that it has, fewer than a quorum cannot seal the block again, and nodes took blocks only from nodes. The gateway had the block and never offered it.

**Fix.** When such a question falls short and no block has come for a second, a gateway sends its last block to the sitting dealers, at most once a second, by the one-way method `sealed`. A dealer takes it only from a gateway, and checks it like a block that it pulled.

This does not help if every gateway that had the block has restarted, since a gateway keeps nothing on disk. That part is open, and its fix has not been built. The reader would send the sealed header from its receipt, and a dealer that precommitted the block would take the body from its lock.

**Tests.** `TestTheHoldersServeATradeWhoseSealTheyMissed`, `TestAThresholdServesATradeWhoseReceiptOutranItsBlock` and `TestAThresholdThatMissedAClosingBlockServesOldTrades`, each with a control. Without the fix all three printed `0 dealers answered`, and the first also `settlement gave 0 of 2 trades`. `TestTheHoldersServeATradeWhoseSealOnlyItsReaderHas` restarts the gateway, and is expected to fail. The rig `hideOutcome` in `internal/node` now hides the new message too, or a gateway could reveal the outcome that its tests hide. None of their assertions changed.

**Cost.** One new method between gateways and dealers. While the ledger stands still and reads fall short, each gateway sends each dealer one block a second.

**Attempts to break it.** An independent review had a lying gateway send four dealers 1,200 forged next blocks by the new method, between honest trades. The dealers refused them, and the ledger went on: `TestAGatewayCannotOfferAForgedBlock`. Each costs a dealer the check of a seal, and they are not rationed. By reading, the last block is enough, since any threshold includes a dealer that voted for it and so has the one before. The review also checked that `hideOutcome` is as strict as it was.
