# 270. A batch that dealers had lost got a receipt

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** A gateway was cut off between a batch's acks and its certificate. Over f dealers then lost the batch in turn, each `ready` before the next, by a wipe, an old copy of the same height, a lost `history/pending` or one flipped bit. The link returned, and the member got a valid receipt for a trade that nobody could read. The next handover stopped all saving. A dealer that was cut off with the certificate did the same minutes later, after the gateway had given up.

**Cause.** A certificate is good for its whole epoch, and a vote needed only the manifests. So acks from before a loss still counted. A debt covered only ordered batches, and three of the four losses made no debt.

**Fix.** A dealer proposes or prepares a block only if it durably holds its own column of each batch at that moment, and fetches one that it lacks (`internal/node/vouch.go`). If it cannot, it tells the others, who set the batch aside once over f have. After any start, a dealer is ready only after the block that it may have prepared before. Lost batches do not fill their gateway's room for unordered ones. [What a node holds](../what-a-node-holds.md) has the other designs, and what is left.

**Cost.** Where an acknowledger does not vote and another dealer has had no delivery, the block waits 40 ms, a fetch and a sync. A dealer with no column no longer proposes that batch. A lost batch's trades wait out their gateway's two minutes before they can be sent again. Each start of a dealer on an idle ledger makes one empty block, and it is not ready while ordering is stopped.

**Tests.** `TestABatchThatCannotBeRebuiltGetsNoReceiptAndBlocksNothing`, `TestADealerIsReadyOnlyAfterTheBlockThatItMayHavePrepared` and `TestTheRunbooksChoresLoseNoTradeWithAReceipt` fail at e4252846. `TestOnlyOverFSeatsSetABatchAsideAndForEverLonger` and `TestManyLostBatchesDoNotStopTheirGateway` have the limiters. `TestAGatewayCannotTakeAnothersPlacesForCertificates` let a batch arrive as a bare manifest, and now delivers its column too. Its assertions are unchanged.
