# 314. After the authority was replaced, a retry never got its verdict

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Each try ended in `stale_roster`, though every gateway served the roster.

**Cause.** A look-up in the pinned epoch learnt of no later committee, so the heirs' roster was refused.

**Fix.** In Go, a call that has waited 2 s for a roster proves the tip once. TypeScript is unchanged.

**Cost.** One shared proof for such calls.

**Tests.** `TestARetryLearnsOfANewAuthority`.
