# 764. The agent failed queued trades on the word of gateways that lacked the roster

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Gateways came back without their roster, and called every member unknown. Three trades that had got 202 were marked failed.

**Cause.** `unknown_member` was final, whether the SDK had proved it or a gateway had only said it.

**Fix.** Only a refusal that the SDK has decided under a proved roster fails an entry. If every gateway refuses the member's own key, entries stay queued, and the agent answers 500 and takes no new ones. A gateway that lacks the roster also says `unavailable` now.

**Tests.** `TestAnAgentWhoseKeyIsRefusedFailsNothingAndTakesNoMore` and `TestOnlyARefusalEndsTheAttempts`.
