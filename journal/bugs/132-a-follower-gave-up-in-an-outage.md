# 132. `settle --follow` gave up in an outage if its grant left out some trades

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 555d518.

**How it showed.** A holder of a grant from position 5 started `settle --follow` while half of the dealers were paused. It ended as `unconfirmed` after 10 s, four times in four, although the guide says that it keeps running through outages. It wrote nothing wrong.

**Cause.** Going past a position that no grant covers takes a quorum's word that there is no new grant. The stream waited 10 s for that, whether or not it followed.

**Fix.** A stream that follows waits for the quorum as it waits for anything else. A member for whom no gateway shows a grant from that position on is still told `unconfirmed`, since it may be a stranger.

**Tests.** Without the fix, both cases of `TestAHolderThatFollowsOutlastsAnOutage` ended as `unconfirmed`. On real processes the tester's followers now outlast the pause, and get the later trades.

**Cost.** Such a stream ends as `unavailable` at its deadline, if it has one.

**Attempts to break it.** An independent tester paused two of four real dealers for 35 s, beside a gateway that had been cut off since before the grant. Four new followers and one that resumed all kept running, and wrote exactly the positions that the grant covers. A stranger was told `unconfirmed`. In a second run the grant was revoked before the pause. New followers were told `unconfirmed`, and the one that resumed waited, ended as `not_authorized`, and wrote nothing more. No lying gateway was tried.
