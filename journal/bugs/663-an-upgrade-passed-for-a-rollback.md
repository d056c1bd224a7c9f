# 663. An upgrade passed for a rollback

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member had two outboxes of e4252846, each with its own order numbers. After the upgrade, one refused new orders as `replayed`, or gave them the other's receipts. A standing order got last week's receipt if parallel calls had left the old stamp behind. e4252846 did neither.

**Cause.** The search at the start took any unknown trade of an earlier build for proof of a rollback, and adopted it. But those trades name no outbox, and that build listed no deleted slips.

**Fix.** An outbox with no other sign of a rollback keeps such a trade among its siblings'. Another body under that reference is a new trade. An equal one is refused as `replayed`, with the receipt, until `member recover` adopts it or the reference is freed. Ignoring these trades, as e4252846 did, would double the retry of a disk image.

Two testers, both models, doubled a trade with the first form of this fix: by another spelling of the reference, and by an unsent draft of e4252846. Both now meet that refusal too.

**Cost.** The standing order is refused once, unless `member recover --complete` was run at the upgrade. A disk image that is not recovered saves another body under a reference that e4252846 used, now on a short ledger too ([316](316-a-disk-image-doubles-a-debt.md)). If that image has a request in the agent's queue that e4252846 went on to save, the agent lists it as failed, with `saved_as`.

**Tests.** `TestAnEarlierBuildsTradeTakesNoOtherOutboxsReference`, `TestAnEarlierBuildsEqualTradeIsNeitherRepeatedNorPassedOff`, `TestARecoveryAdoptsAnEarlierBuildsTradeBesideAnOlderSlip`, `TestAnEarlierBuildsTradeIsFoundHoweverItIsSpelled`, `TestAnEarlierBuildsDraftIsNotSentBesideItsEqualTrade`.
