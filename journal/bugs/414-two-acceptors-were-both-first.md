# 414. Two acceptors of an offer were both told that they were first

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `deal accept` overtook an acceptance in the agent's queue, and both succeeded. After a restoration another key got 200, and the true one 409.

**Cause.** Only the agent's files said whose acceptance it was.

**Fix.** The request's key is hashed into the [derived ID](../derived-ids.md). A request is the first if the saved trade has the ID that its key gives. The files still decide for what earlier builds took.

**Cost.** Two running copies that accept under different keys save two trades. The deal counts once.

**Tests.** `TestOnlyTheRequestThatAcceptedAnOfferIsToldSo`, `TestAQueuedAcceptanceThatAProgramOvertakesIsNotTheFirst`, `TestOfAcceptancesThatOverlapOneIsTheFirst`.
