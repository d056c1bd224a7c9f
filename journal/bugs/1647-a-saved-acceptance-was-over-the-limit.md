# 1647. In an outage the repeat of a saved acceptance was over the limit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The agent's folder and its raised limit were lost. While the gateways hung, a repeat got `over_limit`, though its deal was billed.

**Cause.** The agent gave its refusal if the look-up of the key had merely failed.

**Fix.** It says `over_limit` of an acceptance only once the key is proven empty, and otherwise answers 503.

**Cost.** In an outage, an acceptance that does pass a limit gets 503. It is not queued.

**Test.** `TestAnotherRequestUnderItsKeyTakesNoAcceptancePastTheLimits`.
