# 558. A cancelled call dialled after its client was closed

**Status: fixed.**

**Found by.** Two runs of the tests of references in simulated time, which ended with a dial still waiting.

**Cause.** An attempt can begin after its call has been cancelled, and the `Ledger` closed. A dial outlives its call on purpose, so nothing ended that one.

**Fix.** A call whose context has ended begins no dial.

**Tests.** `TestACancelledCallDialsNothing`.
