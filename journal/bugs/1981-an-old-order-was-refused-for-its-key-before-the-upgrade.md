# 1981. An old order was refused for its key before the member's upgrade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent of 0.3.0 saved an order under a key that reads as tomorrow. The new agent answered its repeat with a final `too_early`. A caller that followed the message saved the order a second time.

**Cause.** The list of old references is asked before a key's text is judged. But a member that had no list yet was told of that only after the text had passed. A reference that is malformed now, such as `at:noon`, had the same fault, in TypeScript too.

**Fix.** Both refusals now come after the one for a missing list, in `Place`, the outbox and TypeScript. The agent takes the member's step when its outbox asks for it, and then gives the receipt.

**Cost.** On a ledger that was founded before version 4, a member with no list proves the tip before it refuses such a key. In an outage it says `unavailable` instead.

**Test.** `TestNoOldReferenceIsRefusedForItsTextBeforeTheMembersUpgrade`, and TypeScript's test of an earlier ledger.
