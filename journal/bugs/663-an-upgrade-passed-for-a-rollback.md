# 663. An upgrade passed for a rollback

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member had two outboxes of e4252846, each with its own order numbers. After the upgrade, one refused new orders as `replayed`, or gave them the other's receipts. A standing order got last week's receipt if parallel calls had left the old stamp behind. e4252846 did neither.

**Cause.** The search at the start took any unknown trade of an earlier build for proof of a rollback, and adopted it. But those trades name no outbox, and that build listed no deleted slips.

**First fix.** An outbox with no other sign of a rollback keeps such a trade among its siblings'. Another body under that reference is a new trade. An equal one is refused as `replayed`, with the receipt, until `member recover` adopts it or the reference is freed. Ignoring these trades, as e4252846 did, would double the retry of a disk image.

Two testers, both models, broke the first forms of this fix in six ways, which are mended.

- Another spelling of the reference, and an unsent draft of e4252846, doubled the trade.
- So did a later trade under the same reference, which took the slip's place. The refusal now rests on a second slip, which is named for the trade's content.
- Deleting only the folder's own slips left the standing order refused every week. That second slip lies among them.
- A kept draft was refused for good while a gateway still held it, so its caller traded again. Giving it the equal trade's receipt was tried, and lost an order that had never left. It now stays in doubt, with `bad_config` and the file to remove for either meaning. An agent keeps it queued meanwhile.
- The agent withdrew such a request as unsent, since it ignored what the ledger had just said.

**What the first fix left.** The standing order is refused until the slips are next deleted, unless `member recover --complete` was run at the upgrade. Its files are those of a disk image's retry.

**What the first fix cost.** An agent's 3,000 new trades took 17.8, 17.5 and 18.3 s with the first form, against 16.4, 15.9 and 15.5 s for 2d249525 in turn. Once an outbox with no siblings skipped the look for such trades, they took 17.0, 17.7 and 17.4 s, against 17.7, 18.7 and 17.9 s. A disk image that is not recovered saves another body under a reference that e4252846 used, now on a short ledger too ([316](316-a-disk-image-doubles-a-debt.md)). If that image has a request in the agent's queue that e4252846 went on to save, the agent lists it as failed, with `saved_as`.

**Fix.** With [order keys](../../docs/spec/order-keys.md), no outbox has to tell an upgrade from a rollback. References of earlier builds are read once, into a list that never changes, and every later key is judged by the ledger.

**Tests.** `TestAKeyIsNeverFreedAndNeverTakesASecondTrade` and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`.
