# 318. An author that is retired in flight gets no verdict

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `submit` waited out its deadline, and gave the receipt with `stale_roster` and advice that could not help.

**Cause.** The verdict needs the roster that retires the author, which gateways refuse to that key.

**Tried, and undone.** [The proof of the tip for 314](314-a-retry-did-not-learn-of-a-new-authority.md) also ended this wait. For a verdict, gateways must serve a retired key the roster up to its retirement.

**Tests.** `TestAnAuthorThatIsRetiredInFlightGetsItsVerdict` is expected to fail.
