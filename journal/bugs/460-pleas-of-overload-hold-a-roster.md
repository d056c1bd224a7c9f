# 460. Each gateway past the third that pleads overload holds a roster for 24 s

**Status: open.**

**Found by.** A model, by reading the record of what earlier fixes had left.

**How it showed.** In simulated time, seven such liars kept a roster from a member for the 57 s that a trade may take beside them. It is the rest of [212](212-pleas-of-overload-end-a-stream.md).

**Cause.** A download that was told to wait asks a further gateway only for a token.

**Tried.** With the rule that manifests have, which is one more gateway in 4 s after the first 15, the roster came in 27 s. It was not kept. Honest gateways shed rosters first in an overload, so 40,000 members could each dial every gateway within a minute, and no scene of overload measures that. A download needs [a detour](../one-detour.md) that gives one gateway up for each that it tries.

**Tests.** `TestGatewaysThatPleadOverloadHoldARosterForATurnEach` is expected to fail.
