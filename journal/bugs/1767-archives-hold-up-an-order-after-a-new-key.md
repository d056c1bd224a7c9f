# 1767. Archives that are down hold up a new order of a member that has replaced its key

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** While the archives were down, an order under a dated key failed as `unavailable`, and one with no time was saved. It takes a member that has not yet learned when its former key was retired, and an order key so old that the blocks from ten minutes before it are archived. With the defaults that is about half an hour, as in a backlog.

**Cause.** `Member.dateRetirements` fails if its search cannot get a header, although that search only decides whether the former key's slot may be skipped. TypeScript has the same rule.

**Fix.** None yet, and none was tried. If the search fails and the former seed is at hand, the slot should be looked up, since an empty slot needs no time.

**Test.** `TestANewOrderWithAnOldKeyNeedsNoArchiveAfterARetirement`, which is expected to fail.
