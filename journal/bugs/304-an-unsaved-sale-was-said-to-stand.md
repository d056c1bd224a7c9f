# 304. A sale that could never be saved was said to stand

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After its buyer's key was replaced, the old body was `malformed` and the new one `replayed`.

**Cause.** A sale names keys, and the outbox did not ask whether the slip's draft was void.

**Fix.** A sale's draft that is retired and proven absent gives its reference to a new body for the same member.

**Cost.** None.

**Tests.** `TestASaleWhoseKeysWereRetiredUnsentIsMadeWithTheNewOnes`.
