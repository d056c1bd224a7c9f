# 147. After a change of the roster, a member on a slow link could not trade or settle

**Status: fixed.**

**Found by.** Two independent testers, of operations and of the clients, on real processes.

**In the end.** The downloader that this page describes has been replaced by [rosters in pieces](../rosters-in-pieces.md). `TestShortLivedProcessesFetchARosterBetweenThem` passes, and the staggered liars cost 3 s where they cost 68. A liar can keep a TypeScript process alive only by sending true pieces. Until a ledger has risen to version 2 and changed its roster once, that roster is flat: a change is still one small call, but a whole download is not kept between commands. TypeScript keeps pieces in memory only.

**How it showed.** With 40,000 cards, which are nearly 4 MB, one admission or removal stopped `submit` and `settle` behind a slow link, in both SDKs. The error said that no gateway had served the roster, while all were sending it. Nothing was lost.

**Cause.** After 5 s a member downloaded the whole roster from every gateway at once, although the first was delivering. Pages then missed their timeout of 15 s, which began the download again, as did each call's deadline. In Go, each further call also started a download of its own after 5 s.

**Fix.** A member has one download, which its calls share and which outlives them. One gateway has the link, and pages survive a failed request. To hedge only when no page comes would let a gateway that drips pages hold a member for minutes. So the others are tried for one page each, and one that is three times as fast takes over. [The specification](../../docs/spec/members.md#downloading-a-roster) has the rules and the bound. The error says how much has come, and what to do.

The first cases were played again, once each:

| Gateways and link | Before | After |
|---|---|---|
| 6, proxy at 2 Mbit/s | fails at 30 s, and takes 70 s | 22 s |
| 6, proxy at 1 Mbit/s | fails at 150 s | 41 s |
| 6, proxy at 700 kbit/s | Go and TypeScript fail at 150 s | 60 s and 61 s |
| 12, kernel at 700 kbit/s | fails at 240 s | 58 s |
| 6, kernel at 300 kbit/s | fails at 240 s | 147 s, where one gateway took 101 s |

A first form repeated the trials every 10 to 40 s whatever the link's speed, and took 215 s in the last case.

**Still open.** Pages are kept in memory only. So a command whose timeout is shorter than the download fails each time, as `submit` does with its default of 30 s at 1 Mbit/s. A longer `--timeout` or a copy of the roster gets past that, and the error says so. `TestShortLivedProcessesFetchARosterBetweenThem` is expected to fail. Keeping pages in the profile has not been tried.

By reading, a download also starts again if its gateway takes a new roster meanwhile. And a member that seeks the very roster in force in place of a later one (bug 120) still asks all gateways at once, in the background, where no call waits for it.

**Tests.** Without the fix, `TestARosterCrossesASlowLinkFromManyGateways` got no roster at any of its three speeds, and `TestCallsShareADownloadThatOutlivesThem` got the false error and then no roster. `TestLyingGatewaysCannotHoldUpARoster` guards the bound, with gateways that are silent, drip pages or bytes, or serve junk or an endless roster. `download.test.ts` does likewise for TypeScript's download, apart from its member.

**Cost.** A liar that is asked first can delay a roster for longer. In simulated time, one that is silent or drips costs 5 s as before, but three liars together cost 22 s on a fast link. At 2 Mbit/s an endless roster costs 28 s, since junk cannot be told from a roster before its end. A TypeScript process whose call has timed out stays alive until the download ends.

**Attempts to break it.** An independent tester tried the first fix on real processes, in both SDKs, and broke its bound. Two lying gateways that come first in a member's order pass the lead between them with pages of one byte, since each change of leader resets the count of trials. The honest gateway is then never asked for a page: on a fast link, 8 of 26 submits failed at timeouts of 90 to 240 s, where the commit before took at most 11 s in 13 of 13. At 350 kbit/s, one byte also took the lead from an honest gateway whose first page was on its way. Go's `Close` during a download left connections open, and liars kept a TypeScript process alive for 10 minutes after its call had failed.

No old, altered or endless roster was accepted. Calls kept their deadlines, and two changes during a download and a replaced key did no harm. The new tests passed 27 runs under the race detector. On a core that was overloaded on purpose, `TestSavingADraftMakesNoOtherCall…` failed, as did `TestACallWithAShortTimeoutLearnsTheRoster` on the commit before. Both depend on real time.

**Second fix.** In both SDKs, the next trial goes to the gateway that was asked for a page longest ago, which no change of leader affects. Only a full page wins the lead, and it counts towards the new leader's speed, so a trial that overlaps a change of leader is judged too. A lost trial keeps its page, so an honest gateway makes progress even if it never leads. Go's `Close` now waits for a download's requests and hangs up. Waiting alone still left 2 connections over HTTP/2.

`TestLyingGatewaysCannotPassTheLeadBetweenThem`, `TestALiarDoesNotTakeTheLinkFromAnHonestGateway`, their TypeScript forms and `TestCloseDuringADownloadLeavesNoConnection` fail without it. TypeScript's simulated pages now have the real size, and take the same time as before. The tester's cases were played again:

| Case | After the second fix |
|---|---|
| 2 of 3 gateways pass the lead | 6 of 6 submits within 12 s |
| 5 of 6 do | 6 of 6 within 29 s |
| 350 kbit/s, one byte against an honest leader | 43 s in TypeScript, down from 255 s |
| `Close` with slow or silent gateways | no connection left |

A liar that is asked first and sends junk at the link's full speed still has its lead, as the specification allows: at 350 kbit/s, three submits with timeouts of 80 to 150 s failed. Liars can also still keep a TypeScript process alive for 10 minutes if no honest gateway serves the roster.

**Attempts to break it, after the second fix.** Another independent tester tried it on real processes, in both SDKs. Two liars of three that passed the lead, with single bytes or with full pages, held none of 16 submits for over 19 s. But the specification's 20 s for each liar that is tried first is too low. The wait is 30 s while two trials are open, and starts again when one ends. So with a dripping leader and two liars that answered after 57 and 28 s, the honest gateway's first trial came after 67 to 68 s, where the bound is 45 s. That happened in 5 of 5 submits that asked it last, and all were then saved. With liars that answered after 14 s, it came after 45 s, in one such submit. Slow links were not tried again.

Go members were closed 817 times, under 5,684 unfinished submits. Of 9,804 submits in all, each of the 8,003 with a receipt was on the ledger once, at its position. The rest were reported as pending, and none was saved twice. All 1,400 lookups and 1,400 reads around a `Close` were right.

The TypeScript test is as strict with its larger pages: with the takeover or the limit on a lead removed, the same older cases fail as before. The three new Go tests run in simulated time, and passed at least 218 runs each. Under the race detector each runs in a process of its own.

`TestStaggeredLiarsDoNotPutOffAnHonestGateway` is expected to fail, and did so in 50 runs of 50.

**A fix that was not kept.** A gateway's first trial was made due at most 20 s after the last trial began, however many were open. That meets the specification's bound, but on a slow link the trials of honest gateways then pile up and time out. These are the times to fetch 2 MB in Go, in simulated time, which were the same over frames and Connect:

| Case | As it is | With the change |
|---|---|---|
| The staggered liars | 68 s | 41 s |
| A dripping leader and three silent liars, where the bound is 65 s | 81 s | 61 s |
| 12 honest gateways at 300 kbit/s | 81 s | 81 s |
| 12 at 170 kbit/s | 182 s | 227 s |
| 12 at 140 kbit/s | 233 s | 278 s |
| 6 at 120 kbit/s | 218 s | 376 s |
| 12 at 120 kbit/s | 303 s | 733 s |

So it would save about 25 s beside three or four liars, and cost minutes with none. To apply it only while the leader has sent no full page would pass the test, but a liar escapes that with one page of junk. To abandon the oldest trial in place of adding one has not been tried. These runs also found [bug 162](162-trials-choke-a-very-slow-link.md).

No change was made for the TypeScript process that stays alive. Liars that send full pages slowly look like a slow link, on which the download has to outlive its calls. If it no longer kept the process alive, a short-lived program on such a link would never get its roster, as the commands do not. A program that must end can call `process.exit`.

An independent tester checked that `TestStaggeredLiarsDoNotPutOffAnHonestGateway` fails for the reason that it names. It passes in 41 s once the wait between trials is capped at 20 s, and a longer timeout for pages leaves it failing. Its expected message would match any failure to have the roster after 50 s.
