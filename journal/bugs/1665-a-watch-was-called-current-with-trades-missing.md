# 1665. A watch was called up to date, thousands of trades short

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** In two ways. Beside an office with a narrow link, Go's watch said that it was up to date again with 27 of 150 trades heard. And after 10,000 trades had come while a controller did not poll, the agent said `more: false` after 2,300.

**Cause.** `News.Current` meant only that the watch had once reached the tip at which it connected, and that the same burst had no stale pong.

**Fix.** One pure type, `currency`, decides. It keeps the last pong's staleness. It is not current while frames wait. Once its buffer has been full, the office may have been held up, so it is current only after it has emptied the buffer, pinged, and got a pong of a stream that has caught up. A full feed of the agent is never current.

Two other ways were rejected. Proving the tip again would call a gateway just after the member's own trades. Waiting until the watch's time has passed the end of the hold-up depends on the member's clock, and a fast one would have meant minutes of 503.

**A second tester broke the first fix** with a link of 100 KB/s, on which no buffer ever fills: the agent said `more: false` for a minute. Looking for a part of a frame did not help, since TLS shows nothing of a record until all of it has come.
Only a pong can mark the end of what is on a link, and a ping after every trade would be 40,000 a second at the peak. So a watch pings once five bursts of trades have come within a second of each other, or the office says that the stream has fallen behind.
On a link so narrow that one trade takes over a second, a watch is still called current until its next routine pong. Its cursor and its time stay right.

**Cost.** One ping for each time that 256 frames have waited and been taken, and one for each burst of a member whose trades come back to back. After an office has been behind, the outage lasts until the next pong, which is up to 30 s.

**Test.** `TestAWatchIsCurrentOnlyWhileNothingIsKnownToBeMissing` and `TestAFeedThatHasBeenFullSaysThatMoreMayFollow`.
