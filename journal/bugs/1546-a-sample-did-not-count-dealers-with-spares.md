# 1546. A sample did not count dealers that had spares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two dealers moved within one round, so trades were dropped before their spares were removed. Every dealer then reported that one seat of four had an old trade, which pages.

**Cause.** A dealer that has spares answers a request for columns with the asker's own. The sample counted only the answerer's.

**Fix.** The asker's column counts too, since an honest dealer needs its own to make that.

**Cost.** A liar can pass a sample with the asker's column. It could always pass one, and withhold later.

**Tests.** `TestADealerThatAnswersASampleFromItsSparesCounts`.
