# 1649. Another copy of a profile accepts an offer whose deal was cancelled

**Status: fixed in part.**

**Found by.** A model, by reading, while it fixed the first case.

**How it showed.** A deal is cancelled or voided before it is accepted. A taker that has no note of that, such as another copy of the profile or TypeScript, accepts the offer with success, and nothing is billed.

**Cause.** An acceptance that is in time asks no office.

**What is fixed.** A note covers the profile that signed or accepted the cancellation ([1641](1641-a-cancelled-offer-was-accepted.md)). A copy now makes that note whenever a watch, a listing or a question about the offer shows that the deal has ended, so an agent that was running refuses the offer.
TypeScript keeps the same notes in memory. `sealed deal accept` asks an office about every offer, and goes on if none answers.

**What is left, and why.** A copy that has heard nothing is in the same state whether or not the deal was cancelled, so only one more call can tell. On real processes an agent that started after the cancellation still answered 200. These calls were considered:

| Call | Result |
|---|---|
| Ask an office before every acceptance | Built, and kept for the command alone. With four dealers on a busy machine, the question took 152 ms through an agent, and 2.3 ms of the office's CPU. At 20,000 deals a second that is 46 cores, where the four offices have 32. It must also give way when no office answers, so it cannot close the bug. |
| Have the taker fill a key that follows from the deal when it cancels, and look that key up before every acceptance | It needs no office. But every deal then waits for a quorum's proof of absence, an offer to cancel saves a trade, and a void is missed. Not built. |
| Refuse to cancel a deal that nobody has accepted | Only cancellations would pay. But [the specification](../../docs/spec/deals.md#what-is-owed) lets a deal end before it is accepted, and a party could not cancel a new deal while the offices are down. Not built. |

The same call is all that could refuse a second key which accepts an offer in time from another copy. That key's receipt is true, and the deal counts once.

**Cost.** `sealed deal accept` took 171, 168 and 172 ms at the median of 15, in turn with 73, 72 and 64 ms for 0.4.1. A hung office holds it up for a second. Agents and SDKs pay an empty file for each deal that ends while its offer is open, and nothing for any other.

**Test.** `TestACopyThatHasHeardOfACancellationDoesNotAcceptItsOffer`, `TestTypeScriptAcceptsNoOfferThatItKnowsToBeCancelled` and a scene of `cmd/sealed/testdata/readings.txt`. `TestAnOfferThatAnotherCopyHasCancelledIsNotAccepted` is expected to fail.
