# 1643. An agent that had lost its disk signed other terms under a used key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The agent's folder was lost, and its controller repeated a key with a new price. Both offers were accepted, and 8,000 Wh were billed for 4,000. Also, an offer that was refused for a limit had already had its key dated, and so lost part of its 15 minutes.

**Cause.** Only a file tied a key to its terms. The key was dated before the other deals were counted.

**Fix.** The agent saves a pledge of the terms on the ledger, after the limits have passed and before it gives the offer out. See [the journal](../an-offers-fate.md).

**Cost.** One trade and one call for each new offer of an agent, which gets 503 while the ledger is out of reach. Statements count pledges as refused trades.

**Test.** `TestAnAgentThatHasLostItsDiskSignsNoOtherTermsUnderAKey` and `TestOnlyAGoodOfferSavesAPledge`.
