# 1180. An acceptance that was sent as a plain trade passed the agent's limits

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** `POST /v1/deals` refused an offer of 1 GWh in 2020, worth a billion, with `over_limit`. The body of its acceptance, which anybody can build from the offer, was then saved by `POST /v1/trades`.
The statement billed it, and exited with 0. So a stolen token and any other member's key could ruin the member.

**Cause.** The limits were held by operation, and a trade binds by its body. A second way round was found by reading. A refusal was dropped if any request waited under the key, and the outbox was left to refuse
the acceptance as `replayed`. Had that request failed in between, the acceptance would have been queued. About 1,000 tries on real processes did not hit that moment.

**Fix.** A plain trade whose body accepts a deal is held to the limits and counted, like any acceptance. A refusal is dropped only if that very offer's acceptance is queued.

**What is left.** An acceptance that an earlier build queued as a plain trade is still saved, but its repeat gets `over_limit` until then if it passes a limit.

**Tests.** `TestAControllerNeedsOnlyTheAgent` and `TestAnotherRequestUnderItsKeyTakesNoAcceptancePastTheLimits`.
