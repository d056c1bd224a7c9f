# 223. A connection that was never read dry kept its turn for good

**Status: fixed.**

**Found by.** An independent tester, who read [the rule for turns](../turns-and-fallbacks.md) and then tried it over sockets. No release had it.

**How it showed.** A server has one core, and 400 members each make one call on a connection of their own. A second process sends calls with bad tokens as fast as it can, and each costs the server 50 µs.
These are the seconds until all members were served, in three or six runs at a load average of about 300. The builds ran side by side.

| Rule | 4 flooding connections | 32 |
|---|---|---|
| No turns | 0.6 to 0.7 | 5.1 to 6.0 |
| A turn of 30 ms | 0.4 to 0.8 | 1.7 to 2.0 |
| Until the socket is dry | 1.0 to 9.2, and over 3 in five runs of six | Only 52 to 395 were served in 10 s |
| That, or 512 calls | 0.4 to 1.0 | 4.6 to 5.9 |

A gateway takes such waits for a want of CPU, so it would also have declined fallbacks and closed its window. A flood from the server's own process showed nothing, probably because its sockets ran dry.

**Cause.** The turn comes before the token is checked, and anyone can keep a socket full. The flood never queued again. Members started four turns a core in each pass of the scheduler, and each pass had a time slice for every flooding connection.

**Fix.** A turn also ends after 512 calls. A client has no more open on one connection, so an honest backlog still goes in one turn.

**Tests.** `TestAFloodKeepsNoTurnForGood`, which failed before the fix.

**What is left.** Many flooding connections still delay members as much as with no turns, and nearly three times as much as with turns of 30 ms. Giving long turns only to members' connections might close that gap for strangers. The scenes of `make test-collapse` were not played again.

**Attempts to break it.** None by another tester.
