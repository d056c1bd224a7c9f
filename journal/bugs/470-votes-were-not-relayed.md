# 470. Beside f faulty dealers, a few missing links stopped ordering

**Status: fixed in part.**

**Found by.** An independent reviewer, a model, who compared the tests of 8315baf with those of the new engine. The threat model had the halt as a limit, and three scenarios of `TestMisleadingLinksStallNothing` had no heir.

**How it showed.** With two of seven dealers dead, three cut links among the other five stopped saving for as long as they lasted.

**Cause.** Votes go only to the proposer, and wishes only over direct links. Beside f faulty seats every honest vote is needed, so no proposer that lacked one link could decide.

**Fix.** A message for a seat without a link [goes through a third dealer](../relaying.md), signed by its author.

**Cost.** While any seat is out of reach and blocks are wanted, each dealer signs and sends four more small messages a second. A relay that cannot reach that seat either drops them unchecked.
Older builds drop relayed messages, so they neither gain nor help. Two dealers with no honest neighbour in common still cannot talk.

**What is open.** An independent tester, a model, restarted one of those five dealers, and saving stopped until the cut healed, in 3 runs of 3 on real processes. A start needs a quorum's heights over direct links.
To relay those, each would have to be signed with the asker's challenge, since a stale height lets a dealer that has lost its record sign twice. That was not built. `TestADealerRestartsBesideAMissingLink` is expected to fail.
While saving goes on by relay, `sealed status` also says that it is in doubt, since it counts direct links.

**Tests.** `TestOrderingGoesOnThoughEveryHonestDealerLacksALink` and, on whole nodes, `TestSavingGoesOnThoughEveryHonestDealerLacksALink` halt without the fix.
`TestMisleadingLinksStallNothing` has its four scenarios again. `TestARelayCanNeitherForgeNorRepeatNorRedirect` and `TestOneAuthorSpendsOnlyItsOwnBudgetAtARelay` try the guards.
