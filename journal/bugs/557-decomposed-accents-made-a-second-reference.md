# 557. A reference with decomposed accents traded twice

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A list of orders was saved again as macOS does, and run again.

**Cause.** The spellings of a typed reference left out Unicode's two normal forms.

**Fix.** They include both.

**Cost.** A new reference with an accent looks for twice as many files.

**Tests.** `TestATypedReferenceIsFoundHoweverItIsSpelled`.
