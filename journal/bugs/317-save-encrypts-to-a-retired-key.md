# 317. `Prepare` and `Save` encrypt to a retired key

**Status: open.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** A program that keeps an address, and calls neither `Resolve` nor `Binds`, sends its trade to a stolen key with no error.

**Cause.** `Save` makes one call, and asks for no roster.

**Fix.** None was tried. A proof of the tip before each `Save` would double the calls of the fastest path. Refusing only what the `Ledger` has seen retired would miss the plain case.

**Cost.** None yet.

**Tests.** `TestSaveEncryptsNothingToARetiredKey` is expected to fail.
