# 1700. A listed void never counted

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** A member that listed its inbox from a cursor got the void of its deal without `ended_by`, even when both halves were saved. By the guide, the deal then stood.

**Cause.** The listing dropped a void's links on purpose, on the ground that the deal's own entry has them. A caller with a cursor never asks for that entry again.

**Fix.** A listing and a watch are made of the same entries. If the other party's half comes after the cursor, the listing gives the member's own again, as `amended` ([the design](../a-deals-standing.md)).

**Cost.** A listing with a cursor reads the amendments of the positions that it covers, which the office keeps in memory for all members.

**Test.** The test of the inbox against the model in `books_test.go`, and `TestAListingAmendsOnlyTradesUpToItsCursorAndInTheirPlaces`.
