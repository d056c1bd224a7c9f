# 661. An order by address had two IDs

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** On real processes, `Outbox.Submit` saved a trade for a counterparty's new key. A disk image with the old roster repeated it after 20,200 other trades, and made a second. With no replaced key it did not.

**Cause.** The ID follows from the counterparty's oldest address. A roster that lacks the new one cannot name that, so the new one was taken.

**First fix.** If the roster at hand lacks the address, `Submit` fetches the one in force before it drafts.

**What the first fix left.** It still drafts with the new address if no tip comes in 2 s, or no roster in a minute or half of the call's time. Refusing instead was built, and failed six tests, which hold that a call in an outage leaves a draft for `Flush`. The draft cannot get another ID later, since its `PendingError` lets the caller send it. Looking both IDs up would tell a gateway that the counterparty has replaced a key. `SubmitTo`, the command and the agent go by name, and are not affected.

**What the first fix cost.** A proof of the tip for such an order. With no roster, the download comes before the trade is sent, and no longer after.

**Fix.** With [order keys](../../docs/spec/order-keys.md), the counterparty is in no ID.

**Tests.** `TestAnOrderByAddressHasOneIDWhateverRosterIsAtHand`.
