# 173. `status`, `propose` and `apply` fail over a slow link

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**In the end.** A request for the registry or a block has a minute, and once f + 1 are open, a further node is asked only every 3 s. The survey takes 18 s at 500 kbit/s. Tips, committees and statuses still have 3 s, which the README lists as a limit. The tests that were expected to fail pass, with their limits unchanged. [The journal](../streams-in-parts.md) has the figures, and the rest of this page is from before that.

**How it showed.** Genesis had 608 nodes and 19 seats, and every dealer was up. Over a link of 1 Mbit/s or less, `status` and `propose` failed with `no node proves the registry`, and `apply` ended with `unconfirmed` and never offered its decree. That was so for 6 commands of 6. All three worked at 2 Mbit/s, and at 500 kbit/s with 8 nodes in genesis. With 64 seats the limit is probably higher. No answer was wrong.

**Cause.** The registry of 600 nodes has about 60 KB. The commands ask two more nodes for it every 200 ms, and give each 3 s. On a slow link those copies share it, and all run out of time. Blocks and committees are fetched in the same way. Below about 400 kbit/s, by arithmetic, `status` can also call healthy standbys `silent`, since their handshakes share the link under a fixed limit. The same limit makes `status` fail where every lookup of a name takes 3 s.

**Fix.** None was tried. Asking more slowly and waiting longer would cure it, but would let 21 liars that stall hold up a revocation for up to a minute, where they now take about 2 s. A cure without that cost must tell a busy link from a silent node, as [the members' roster download](147-a-roster-over-a-slow-link.md) tries to.
Meanwhile these commands can be run from a better link. They take no key, and `sign` takes no network.

**Tests.** `TestASurveyWorksOverANarrowLink` is expected to fail at 500 kbit/s, and passes at 8 Mbit/s. Its link is a model in simulated time.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
