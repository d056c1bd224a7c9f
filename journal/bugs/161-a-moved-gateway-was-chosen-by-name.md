# 161. A gateway that had moved was asked at its old address

**Status: fixed.**

**Found by.** An independent tester of the fourth fix of [bug 120](120-a-running-member-kept-its-gateways.md), by reading. A test then showed it.

**How it showed.** A Go member that holds a later roster than the one in force can have one gateway at two addresses, under one name. With the dead address listed first, `Find` failed with `unavailable` at a block that takes the link a minute, although the other address was sending it. Each call of a member made by `Via` began at the dead address, and then went to any gateway. Nothing was lost.

**Cause.** `Via` took the first entry of a name. Streams used it for their solo tries and their turns, so a solo try that one address had earned went to the other. They also kept by name which gateways had been beaten.

**Fix.** Streams refer to the entry itself. `Via` chooses for each call among the entries of its name, and prefers one in good standing. TypeScript has neither streams nor `Via`.

**Tests.** `TestFindPassesASlowBlockThroughAGatewayThatHasMoved` and `TestViaFindsAGatewayThatHasMoved` fail without the fix. They are in simulated time, and are given the two entries directly. The tester's case on real processes was not played again.

**Cost.** None. The first call after `Via` may still begin at the dead address. `SaveSplit` does not fail over or judge a gateway, so it keeps to that address until a `Save` has failed there.

**Attempts to break it.** An independent tester played the case of bug 120 again on real processes, with the moved gateway behind a link of 48 kbit/s. Two followers each had all 2,001 trades, in order, after 111 and 120 s. Before the fix one had taken 120 s and one over 131 s, so these runs show no harm, but no clear gain. The ledger ran at e247f6c, since the fix of bug 163 refuses the edited proposal that the case needs. Members made by `Via` also saved no trade twice and lost none in the runs for [bug 158](158-calls-outlive-their-deadline.md).
