# 318. An author that is retired in flight gets no verdict

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `submit` waited out its deadline, and gave the receipt with `stale_roster` and advice that could not help.

**Cause.** The verdict needs the roster that retires the author, which gateways refuse to that key.

**Tried, and undone.** [The proof of the tip for 314](314-a-retry-did-not-learn-of-a-new-authority.md) also ended this wait.

**First fix.** A gateway serves a retired key the very roster that retired it, at a stranger's cost, and nothing else. In both SDKs a download ends once every gateway refuses the member.

**Cost.** A retired key learns the other changes of that one roster.

**What that left.** If a further roster is ordered before the author asks, or the gateways run e4252846, the answer is still `stale_roster`, but at once and with true advice. Refusals prove nothing, so they never make it `unknown_member`.

**Fix.** From version 4 a trade counts only under [the roster that its split names](../order-keys.md), which its author has. So no receipt of a new trade waits for a roster. An author that is retired in flight has no trade saved. It gets `unknown_member` at once, which claims nothing, and repeats the order with its new key.

**Tests.** `TestARetiredAuthorThatIsRefusedTheRosterGetsItsVerdict`, `TestAnAuthorThatIsRetiredInFlightSavesNothing` and `TestRefusalsAloneCallNoTradeVoid`.
