# 974. One lost trade stopped a member's watch for good

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** A member had saved a trade before version 4, which was later lost and written off. Its watch never gave anything again, even from a cursor past that trade.

**Cause.** The author of such a trade cannot open its proof, and asks the office for a disclosure. The office called the write-off `unavailable`, so the watch tried for ever.

**Fix.** The office answers `written_off`. The member holds that against the ledger's list of write-offs, and gives the trade with that kind, as a listing does.

**Tests.** `TestAWatchGoesPastItsOwnOldTradeThatIsLost`.
