# 31. Sixteen members could shut a gateway by leaving receipts untaken

**Status: fixed.**

**Found by.** An independent review of the gateway and the save path, at 1724c7b.

**How it showed.** A review had sixteen members send 1,280 good trades a second in padded requests, on connections from which they read nothing. Every honest trade was turned away. No dealer was faulty.

**Cause.** A saved trade could not be made to give up its places for 2 s, so that under overload it had time to take its receipt. That held even if its member was not reading, and padding made each trade take 13 places.

**Fix.** Once the handler has the receipt, the protection lasts 100 ms more. After that the call gives way like any other whose member is slow.

**Tests.** `TestUntakenReceiptsKeepNoHonestTradeOut`, with a control whose attackers take their receipts. Without the fix it printed `160 of 160 honest trades were turned away`. It moves over a gigabyte, so it runs without the race detector.

**Cost.** Under overload, an honest member that is slow to read may lose its receipt and have to send again, which is safe. Honest trades can still be turned away for the moment in which a burst of good trades fills the pipeline.

**Attempts to break it.** An independent review tried, by reading only, to lengthen the protection by a trade that is saved already, by a second call for the same trade, and by a slow request. The first is still protected for up to 2 s while its receipt is looked up, but a member does not decide how long that takes. The others give way at once.
