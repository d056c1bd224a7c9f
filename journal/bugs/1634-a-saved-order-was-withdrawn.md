# 1634. `DELETE` answered 204 for an order that was saved

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An order's answer was lost, and the member was removed. The entry failed as `unknown_member`, and removing it gave 204, though the trade binds.

**Cause.** A card that is not in force refuses with no look-up. That refusal had the code of an unknown counterparty, which does prove the key empty.

**Fix.** A refusal of the member's own card no longer takes an order out of the outbox. The agent answers 204 only for the codes that the table in package `code` marks as unsaved, where it used to list the others.

**Cost.** None.

**Test.** `TestTheOrderOfARemovedMemberStaysQueued`.
