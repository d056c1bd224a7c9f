# 1182. With one row lost, the office said that an accepted offer had lapsed

**Status: fixed.**

**Found by.** Its builder named the risk, and an independent tester, a model, showed it on real processes.

**How it showed.** After one row of `deals` was deleted, `GET /v1/offers/{deal}` went from `accepted` to `lapsed`, which is final. A controller would have sold that energy again, and the agent's limit would have let it.

**Cause.** The office believed an index that found nothing. Every other answer proves absence by the sum of a whole list.

**Fix.** A deal's ID begins with its expiry, so the deals of one expiry are a range of that index. They now have a sum, and an offer has no acceptance only if its whole list adds up without it.
The office keeps the lists that it has proven, for as long as their sums stay the same.

| Option | Why not, or why |
|---|---|
| The list by delivery | The agent has only the deal's ID, which does not give the delivery. |
| The member's own trades | Nothing says from which position to look, and a market-maker has millions. |
| Sixteen lists for each expiry | Each proof reads less, but the office adds up all sums when it starts, and a busy day would add 1.4 million. |
| One list for each expiry (chosen) | It adds one row of `sums` for each second in which any deal expires. |

**Cost.** The first question about an expiry reads all of its deals, and so does the next once another has been accepted. That was not measured under load.

**Test.** `TestAnAcceptedOfferIsNeverSaidToHaveNoAcceptance`.
