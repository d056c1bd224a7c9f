# 625. A liar with old keys could have a lagging node's secrets erased

**Status: fixed.**

**Found by.** A reviewer, a model, saw that df1a6ca7 had removed a guard. A developer, also a model, then played liars against [the sentry](../erasing-before-catching-up.md), in simulated time. No real process was given stolen keys. e4252846 has no sentry.

**How it showed.** Liars within the threshold gained nothing: not by a claim to be ahead, a closing with no block or a false one after it, or f dealers' word of a lapse. With the chain key, which 22 shares of any old epoch give, they gained this.

| The lie | What the node did |
|---|---|
| A true page of seals that goes further than was asked, and then a forged committee from before its end | Erased the keys of a seat that it had won. The forgery lacked its key, or its dealers told of a lapse |
| The same with a forged next committee | Took every honest node for a liar, and kept keys that should go |
| A threshold of nodes prove a far later committee, while twice as many deny it | Erased the sitting epoch's secrets, if it had not caught up since its start. That holds for a share too |
| A forged latest committee names the thief's own addresses, which then bear witness | The same |
| A fork by an old quorum's voting keys | Erased its keys, although it had itself seen a later committee |

**Cause.** A verifier checks seals only ahead of its pin, and a liar chooses how far a page moves that. The walk began at genesis. And the rule for a node that was long away counted no denials, although its entry argued that the node must be cut off.

**Fix.** A committee counts only if the walk ended at it, and a walk that passes the next committee is proof in itself. A running node walks from its own committee. The nodes that prove a far later one must also be most of those that answered, and be known from genesis, the seeds or the node's own history.

**What is left.** A thief of the chain key that answers as most of the nodes that a starting node reaches, and at 22 addresses or more, still has its secrets erased. So does one that also has an old quorum's voting keys, if a winner with no share has yet to open its history. Both take more than 21 faulty dealers of some committee, as in [bug 95](95-chain-key-fools-newcomers.md). To drop the first rule would leave old shares on disk while archives are down, which takes no thief.

**Cost.** None measured. A running node's walk is now a step or two.

**Tests.** `TestNoLiarHasALaggingWinnersKeysErased`, `TestAForgedCommitteePutsOffNoErasure`, `TestDealersThatAThiefHasNamedAreNoWitnesses`, `TestAFewNodesWithTheChainKeyDoNotOutweighTheRest` and `TestSealsThatPassByANodesOwnCommitteeEraseNothing`. Each failed before the fix.
