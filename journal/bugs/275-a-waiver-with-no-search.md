# 275. Wipes destroyed healthy trades that were written off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** A write-off covered readable trades. Three dealers were then wiped in turn, each ready before the next, and the trades were gone.

**Cause.** A node whose vote waited for columns waived a written-off batch without asking anyone for it.

**Fix.** The vote and the offer of keys pass over written-off batches at once. The gap stays, and the node is not ready, until a search has failed in which a quorum of seats answered.

**Cost.** Each written-off batch costs a wiped node one search before it is ready.

**Tests.** `TestWipesLoseNoHealthyTradeThatWasWrittenOff` fails at e4252846.
