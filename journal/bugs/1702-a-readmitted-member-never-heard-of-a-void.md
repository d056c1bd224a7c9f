# 1702. A readmitted member never heard of a void

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** A member was removed, its deal was voided, and it was admitted again. From its cursor it heard nothing, and would have delivered 8,000 Wh that nobody pays for. An adjustment went untold too.

**Cause.** Nothing can be sealed to a member without a card, so the void went to the other party alone. The office amended only a party that had a void of its own.

**Fix.** A party that was sent no half gets the deal's acceptance again, as `amended`, in the place of the void or adjustment ([the design](../a-deals-standing.md)).

**Cost.** None for other members. A member's program of 0.4.0 is still not told.

**Test.** `TestAPartyThatWasOffTheRosterIsToldOfItsDealsChanges`.
