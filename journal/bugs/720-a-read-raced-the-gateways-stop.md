# 720. A read raced the gateway's stop

**Status: fixed.**

**Found by.** The race detector, in CI. The fix of [bug 602](602-a-read-fed-no-lagging-dealer.md) caused it, so it is not in e4252846.

**How it showed.** `TestReadsThatWaitForArchivesHoldUpNoRecentOne` failed in two runs of two. No real process was seen to fail, but Go may panic on such a use of a wait group.

**Cause.** A read that gets too few answers starts the feeding of dealers, which joined the gateway's wait group. Closing the server does not wait for calls, so one could join while the stop was waiting on that group.

**Fix.** Feeding ends with its epoch's context, and joins no group. Every other goroutine of that group was traced: each is started before the server is, or by another of the group, so the count is never zero then.

**Test.** The same test, under the race detector.
