# 1771. Listing the outbox can send a new trade to the back of the queue

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** After an outage one caller polled `GET /v1/outbox` while others posted. Of the new trades, 3 to 9% got 202, and waited behind 100 old ones at 4 s each while the ledger was saving. An acceptance would expire there.

**Cause.** A listing adopts every entry into the backlog. One that shares a sync with `Outbox.Add` gets there before `queue.track`, which then finds a job and starts no attempt. `DELETE` lists too.

**Fix.** None yet, and none was tried. `track` should admit a job that has had no attempt, and that its own call has queued.

**Test.** `TestANewTradeThatWasListedFirstIsSentAtOnce`, which is expected to fail.
