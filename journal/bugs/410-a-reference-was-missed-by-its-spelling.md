# 410. A reference was missed because of its spelling

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** e4252846 saved references that ended in a carriage return. The member removed those, as `--ref` then advised, and traded every order again. A key in quotes was stored bare, so its repeat was a second trade after going back to e4252846. The keys of offers, a byte order mark in a header, and most invisible characters were not handled.

**Cause.** The fix of bug 309 changed what is stored, in two places and two ways.

**Fix.** The outbox stores a typed reference as it is given, and looks for it under 48 usual spellings first. It refuses only a new one that is odder than those. A program's own references stay exact.

**Cost.** Up to 150 failed opens for each look. Typed references that differ only so are one.

**Tests.** `TestATypedReferenceIsFoundHoweverItIsSpelled`, `TestAnOddlyTypedReferenceIsRefusedUnlessItIsKnown`, `TestAnAgentStoresAKeyAsItIsGiven`, `TestAnAgentSignsOneOfferForAKey`.
