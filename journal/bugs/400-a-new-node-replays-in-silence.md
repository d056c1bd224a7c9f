# 400. A new node that reached nobody for 5 s replayed the ledger in silence

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The other nodes were paused for its first 8 s. The guide promises 20 s and a warning.

**Cause.** Any node that had never held a block took silence for the founding.

**Fix.** Only a node of genesis does, and it logs that. Any other waits, and believes that the ledger is young only from a tip that is proven recent. Dealers that agree on no snapshot cause a warning too.

**Tests.** `TestANewNodeThatReachesNobodyWaitsAndWarns`. `TestAtTheFoundingANodeDialsOnlyTheDealers` counted calls, and now counts the nodes that were asked, and the calls at a founding.

**Cost.** Such a node starts 20 s later if nobody answers.

**What is left.** A node of genesis that first starts years later, and reaches no founder, still replays at once. Waiting would delay every founding, since no node serves before this step.
