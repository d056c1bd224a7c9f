# 297. A saved deal was listed as failed during a change of key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent that started between `replace-key` and its decree failed a binding deal as `unknown_member`, and let it be withdrawn.

**Cause.** `CheckAcceptable` asked for the member's name before it looked for a draft.

**Fix.** No refusal is returned unless [the outbox](../fate-of-a-reference.md) says that the reference is unsent. Unsent entries wait for the decree.

**Cost.** None.

**Tests.** `TestASavedDealIsNotRefusedWhileANewKeyAwaitsItsDecree`.
