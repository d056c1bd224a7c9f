# 1500. Salvage ignored the spare columns

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One of four dealers was down while ten trades were saved. From its folder and one other, salvage gave 1 of 11 trades. The same two dealers, restarted, served them all.

**Cause.** A threshold of dealers has every trade only together with their spares. Salvage never read the folder `spares`, and the guide had operators leave it behind. The drill waited until every survivor had caught up, so it could not notice.

**Fix.** Each folder's spares are a source of columns, read by the dealer's own `spares.Store` on an overlay, and checked against the manifest one by one. The guide names the folder. See [What salvage knows](../what-salvage-knows.md).

**Cost.** The spares' logs are scanned once at the start. They are read again only for a batch that the histories and archives cannot give.

**Test.** `TestSpareColumnsStandInForAPoolThatWasAbsent`, and `TestAnyTwoDealersFoldersGiveEveryTradeWheneverTheLedgerStops`.
