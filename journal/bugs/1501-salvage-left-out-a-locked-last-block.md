# 1501. Salvage left out a last block that the dealers had only locked

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two dealers were 50 ms away, and everything stopped just after a receipt. From those two, salvage said that the history ended before the receipt, and made no books. Restarted, they served that trade.

**Cause.** They had voted for the block and never got its seal. A dealer joins a receipt's seal with the body in its signing record. Salvage took only a height from that record.

**Fix.** `node.LockedBlock` is now the one function that does so, for a dealer and for salvage. Salvage asks it whenever no folder has the next block, with the seals of the receipts that it was given.

**Cost.** None. A locked block with no receipt stays out, as it does for a dealer, since it may never have been sealed.

**Test.** `TestAReceiptSealsTheBlockThatTheDealersHadOnlyLocked`.
