# 1687. A false office could make the agent write files without bound

**Status: fixed.**

**Found by.** An independent reviewer, a model, who read the documents of 0.4.0.

**How it showed.** Each deal that an office listed got a file, and each later list could add as many again.

**Cause.** Lists had no cap, and were added to each other.

**Fix.** A list is one file, replaces the last, and has at most 100,000 deals, or `max_wh_per_quarter` if that is more. A longer one stops new deals with 503. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** A member with more deals than that must raise the limit.

**Test.** `TestAListIsOneFileAndReplacesTheLast` and `TestHealthFailsWheneverTheCensusRefusesDeals`.
