# 559. A recovered reference swallows an equal order

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. e4252846 does the same.

**How it showed.** A second device was given the member's key. Its first order equalled one of the first device's under the same reference, and got that receipt. So did a standing order after a recovery, whose slip in `recovered` had not been deleted with the others.

A later tester showed three more cases. A mere move adopts another outbox's trades too. Another outbox's void trade takes its reference here. An adopted acceptance is listed with no position, so once its slip is deleted it is called expired, or is saved again.

**Cause.** That device has the very files of a member that is restored from its key, whose retry must get its first receipt (N75, N76).

**First fix.** The three later cases had evidence to go by.

- A search that nobody asked for adopts only what it finds itself, as in e4252846. Trades that the outbox had seen before its move stay apart, also after `recover --complete`.
- The search at the start passes over another outbox's void trade. An equal order still gets that verdict by its ID.
- A sibling's slip records its position, so an adopted acceptance can be read back.

**What the first fix left.** The first two cases. A move also adopts what a sibling has saved since this outbox's last trade, and a plain `member recover` adopts all.

**Tried.** [Lineages](../two-outboxes.md) tell that another outbox made the trade, but not whether that one is lost. Passing over such trades doubled a moved profile's retries, and was undone. The answer now says that it is a repeat, in the command, the agent and the SDK.

**Fix.** With [order keys](../../docs/spec/order-keys.md), a key names one order for ever, and the [outbox is only a queue](../outbox-queue.md). Nothing frees a key, searches for one or adopts one, so an equal order under a used key is a retry by definition.

**Tests.** `TestAKeyIsNeverFreedAndNeverTakesASecondTrade` and `TestNothingThatBefallsAnOutboxChangesAnAnswer`.
