# 159. The console said that saving was in doubt when no gateway took trades

**Status: fixed.**

**Found by.** An independent tester of the fix of [bug 156](156-a-false-alarm-about-saving.md), on real processes.

**How it showed.** With a partition and every gateway dead, and with two of four dealers cut off from all gateways, the page said "Saving is in doubt". `sealed status` rightly said that trades could not be saved.

**Cause.** The fix of bug 156 had the page weigh the dealers' links before it looked at the gateways. Votes may get round a missing link, but a trade cannot get round the gateways.

**Fix.** The page looks in the order that `sealed status` does: at the dealers that work, then at the gateways, and last at the links.

**Tests.** `TestBrowserDoubtsSavingOnlyIfNothingElseRulesItOut` has the page draw both cases and three others, at seven seats. Without the fix it printed `with a partition and dead gateways the page says "Saving is in doubt: 7 dealers cut off, 0 at work, 5 needed"`, and the like for the second case. The tester's cases were not run again on real processes.

**Cost.** None.

**Attempts to break it.** An independent tester ran both cases on real processes with four dealers, once each, and gave the console's live picture to the page's `verdict` function, without a browser. It said "No gateway takes trades" in both. In six other kinds of cut and kill, and after each had healed, it agreed with `sealed status` too.
