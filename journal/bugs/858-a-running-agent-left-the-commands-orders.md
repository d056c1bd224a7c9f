# 858. A running agent did not finish what the command had left

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** An order that `sealed submit` had left in the outbox was still unsent 20 seconds after the ledger's return, while the agent saved others. The guide says that the agent finishes such orders.

**Cause.** The agent read the outbox only at its start, and when a caller listed it.

**Fix.** It also looks every five seconds.

**Tests.** `TestAnAgentFinishesWhatAnotherProgramLeavesLater`.
