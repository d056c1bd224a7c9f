# 175. Over a slow link, `status` called a healthy ledger down

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** 100 nodes were up and idle, and only the command's link was slow. At 500 kbit/s `sealed status` called 57 and 59 of them `silent`. At 300 kbit/s it said `saving no: no gateway says that it takes trades`, and exited 1, in 2 runs of 2.

**Cause.** It dialled every node at once, under one limit of 3 s, and asked the gateways behind those handshakes.

**Fix.** It asks the dealers first and then the gateways, on whom the verdict rests. It then asks the standbys 32 at a time, and gives each its own 3 s. A report that a handover overtakes is repeated, however long it took.
On a link that cannot carry 32 handshakes in that time, standbys can still be `silent`. That has the cause of [bug 173](173-the-authority-over-a-slow-link.md), and is listed there.

**Tests.** `TestNodesThatShareASlowLinkAreNotCalledSilent` has 128 nodes share 600 kbit/s in simulated time. Without the fix it printed `0 of 128 nodes were heard`. It has no gateway.

**Cost.** `status` takes up to 3 s more for every 32 standbys that do not answer at all.

**Attempts to break it.** An independent tester ran the first case again, twice at each speed. At 1 Mbit/s and 500 kbit/s no node was `silent`. At 300 kbit/s 4 and 17 were, as bug 173 says, and the verdict was `saving yes`. With 70 of 96 standbys paused, `status` named exactly those, in 9 s where it had taken 3 s. Ten runs around a handover, at first with 40 paused, each showed four dealers and no problem.
