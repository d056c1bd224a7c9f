# 162. With several gateways, a roster never crosses a link of 100 kbit/s

**Status: fixed.**

**Found by.** A developer, in simulated time, while measuring a change for [bug 147](147-a-roster-over-a-slow-link.md).

**In the end.** The downloader that this page describes has been replaced by [rosters in pieces](../rosters-in-pieces.md). With 12 gateways at 40 kbit/s the roster comes in 393 s, where the link needs 362.

**How it showed.** With 6 or 12 honest gateways and a link of 80 or 100 kbit/s, a Go member had no roster of 2 MB after an hour. The link had carried 36 or 45 MB. At 120 kbit/s the roster came in 218 and 303 s. Nothing is lost, and a copy of the roster in the profile gets past it. TypeScript has the same rules, and failed likewise.

**Cause.** By the figures, a page takes 21 s at 100 kbit/s, so the leader's and two trials' together take 63 s, and a page is allowed 60 s. A timeout ends the lead and wastes the bytes, and further trials keep beginning.

**Fix.** In both SDKs the leader's page has a minute for each gateway, up to three minutes. A trial keeps its one minute, since a longer one would let silent liars delay an honest gateway's. For the same reason a former leader's request counts as an open trial for a minute only.

These are the times to fetch 2 MB in Go, once each in simulated time. Every case with 2, 3, 6 or 12 gateways that got the roster before takes the same time as it did.

| Link | 2 gateways | 3 | 6 | 12 |
|---|---|---|---|---|
| 100 kbit/s | 178 s | 199 s | **262 s** | **389 s** |
| 80 kbit/s | 222 s | **265 s** | **334 s** | **472 s** |
| 60 kbit/s | **305 s** | **360 s** | **425 s** | **551 s** |
| 40 kbit/s | **461 s** | **535 s** | **595 s** | none in an hour |

Those in bold had no roster after an hour before the fix.

**Still open.** With 12 gateways at 40 kbit/s the roster still does not come, although one gateway alone serves it. Fewer trials would leave the leader more of the link, but a dripping liar looks just like such a link, and would keep the lead for longer.

**Tests.** `TestARosterCrossesAVerySlowLinkFromManyGateways` and its form in `download.test.ts` fail without the fix. `TestARosterCrossesTheSlowestLinkFromManyGateways` is expected to fail. Each Go test first shows that one gateway alone serves the roster. The fix was not tried on real processes, where a gateway's 90 s for writing an answer may end a page sooner.

**Cost.** A leader that falls silent loses the lead by timeout up to two minutes later. An honest gateway's trial still takes the lead from it as soon as it did.

**Attempts to break it.** An independent tester checked, in simulated time, that the test which is expected to fail does so for the reason given. Trials kept beginning, and the leaders' pages timed out at three minutes, or ended when the connection was taken for dead. With six minutes for the leader's page, the roster came in 667 s. The earlier test, at 100 kbit/s, likewise passed with two minutes for a page.

Another tester ran the fix on real processes. Over a fast link, liars that were silent, dripped, sent endless pages or passed the lead between them kept none of 64 members from its roster, in either SDK. Three that were silent cost up to 54 s, and three that staggered their answers up to 73 s, against 70 s when bug 147 was attacked.

With six honest gateways, 20,000 members and a link of 100 kbit/s that the kernel shaped without loss, the roster came in 163 to 180 s. But so it did without the fix. With a short queue that dropped packets, it came in 345 and 460 s in two Go runs, and not in 9 minutes in two runs without the fix. In one more run with each SDK it did not come in 12 minutes. That shaping left the link idle for long spells, and one gateway alone failed under it too, so those runs show little. The cause of that was not traced.
