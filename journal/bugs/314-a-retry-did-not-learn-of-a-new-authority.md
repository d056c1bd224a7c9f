# 314. After the authority was replaced, a retry never got its verdict

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Each try ended in `stale_roster`, though every gateway served the roster.

**Cause.** A look-up in the pinned epoch learnt of no later committee, so the heirs' roster was refused.

**Tried, and undone.** A call that had waited 2 s for a roster proved the tip once. That cured it, but on the slowest link with twelve gateways the roster then never came in 36 runs of 96 of `TestARosterCrossesTheSlowestLinkFromManyGateways`. The proof's hedges probably fill the link.

**Fix.** In both SDKs, a download that meets a head signed by unknown heirs asks that one gateway for its latest committee, and then judges the head. The head's signatures are checked first. No timer is involved, so a slow link causes no request.

**Tests.** `TestARetryLearnsOfANewAuthority`, `TestTypeScriptLearnsOfANewAuthorityFromItsRoster`.
