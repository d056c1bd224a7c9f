# 65. Trades that were pointed out got an honest member throttled

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of the gateway and the save path confirmed it there.

**How it showed.** It was a known limit, shown in simulation. A lying gateway, or a counterparty, tells one lying dealer which trades are a member's, and that dealer refuses just those. About a dozen had an honest gateway turn the member away for a minute, again and again.

**Cause.** A conviction by comparison was punished like certain evidence. But the acks of a framed member are exactly those of a cheater who spoils a few shares, so no rule can tell the two apart.

**Fix.** Only certain evidence throttles. A member that is convicted by comparison is served as usual while there is room. For a minute, whenever others are being turned away, it may have only one trade at a time. Cheaters whose trades are not saved are bounded by the credit of [bug 29](29-trades-in-doubt.md).

**Tests.** `TestAMemberWhoseTradesArePointedOutIsNotThrottled`, which without the fix printed `throttled: this member has sent bad shares`. Three tests demanded the throttle, and were replaced. `TestTradesThatArePointedOutDoNotThrottleTheirMember` asserts the opposite of the test that pinned the limit. `TestAQuietCheaterIsSuspectedAndNobodyElse` and `TestCheatersAreCaught` keep their workloads and limits, and look for the conviction where they looked for the throttle.

**Cost.** A cheater who spoils at most f shares, and whose trades are saved all the same, is no longer turned away, and each such trade can cost a second certificate. It could already avoid conviction by using a rare size. A busy member that is framed gets less than its fair share of an overloaded gateway.

**Attempts to break it.** An independent review checked the three replaced tests, which keep their workloads, seeds and limits, and are as strict. The tests that liars frame nobody look for a conviction, so they still test something. No planted bug concerns throttling. On real processes, `complaint_storm` saved every honest trade with no violation, and none was refused or throttled: at scale 0.01 on 64 dealers, and at scale 0.2 on seven, with victims to match. In the second, 157 attempts among 262,120 honest trades were told `overloaded` and sent again. The machine was too busy for the runs to say anything of the 1 s target.
