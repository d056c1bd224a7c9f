# 503. A lagging winner kept the keys of a lapsed attempt

**Status: fixed.**

**Found by.** A developer, a model, in the work on [bug 364](364-a-replaying-node-kept-its-share.md).

**How it showed.** A winner offered keys, and lost its data folder. The attempt lapsed, and the keys, which open its sub-shares on the ledger, stayed for the whole replay. A read-only node whose overlay is full never came that far.

**Cause.** A lapse is no block of its own, and takes the whole state to see.

**Fix.** The sentry asks. It erases the keys once f + 1 sitting dealers say that the attempt is over, under their voting keys, or once that epoch's committee is sealed with another key in the seat. It learns either committee by seals alone.

**Cost.** A walk by seals, and a question to each dealer at most every 3 s, from a winner that has not caught up since its start or has lagged for 15 s. Neither happens until some node claims a lapse or a closing.

**Tests.** `TestALaggingWinnerErasesItsKeysOnlyIfTheAttemptLapses`.
