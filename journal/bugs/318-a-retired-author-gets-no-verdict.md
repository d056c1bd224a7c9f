# 318. An author that is retired in flight gets no verdict

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `submit` waited out its deadline, and gave the receipt with `stale_roster` and advice that could not help.

**Cause.** The verdict needs the roster that retires the author, which gateways refuse to that key.

**Fix.** In Go the wait ends after about 2 s if every gateway refuses the member, and says so. The code stays `stale_roster`, since their word does not prove that the trade is void. For a verdict they must serve a retired key the roster up to its retirement.

**Cost.** None.

**Tests.** `TestAnAuthorThatIsRetiredInFlightGetsItsVerdict` is expected to fail.
