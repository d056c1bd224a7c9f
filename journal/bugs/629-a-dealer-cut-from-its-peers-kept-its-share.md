# 629. A dealer that was cut off only from its peers erased late

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control.

**How it showed.** The dealer reached every standby, and so the next committee. It kept its share for 19 s after that had sealed a block, where P12 gives 5.

**Cause.** Only its peers tell a dealer of a closing. Otherwise it asks one random node every 15 s.

**Fix.** While a dealer has links to less than a quorum, [its sentry](../erasing-before-catching-up.md) asks other nodes for the next committee's seal, as for a node that lags. A silent link is given up only after some seconds. Until then the dealer is cut off as in [bug 94](94-an-ex-dealer-keeps-its-share.md).

**Cost.** Two small requests a second from such a dealer, however long they take.

**Tests.** `TestADealerThatIsCutOffOnlyFromItsPeersErasesInTime` failed three times of five before the fix, since the old question can be lucky, and never in 20 after it. On processes, five runs of the tester's case took 4 to 8 s before, and four took at most 1 s after.
