# 314. After the authority was replaced, a retry never got its verdict

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Each try ended in `stale_roster`, though every gateway served the roster.

**Cause.** A look-up in the pinned epoch learnt of no later committee, so the heirs' roster was refused.

**Tried, and undone.** A call that had waited 2 s for a roster proved the tip once. That cured it, but on the slowest link with twelve gateways the roster then never came in 36 runs of 96 of `TestARosterCrossesTheSlowestLinkFromManyGateways`. The proof's hedges probably fill the link. Untried: prove the tip only once a whole roster has been refused.

**Tests.** `TestARetryLearnsOfANewAuthority` is expected to fail.
