# The check of version 2, on one machine

A model that had written none of the system ran these on eight cores of a shared machine of 32. Its load average was between 50 and 150. Every run is here, in order.

## Lying and slow sources

Nobody had attacked [streams in parts](streams-in-parts.md) or [the bulk catch-up](bulk-catch-up.md). These ran at d155c83, in simulated time, once each, and were not kept as tests. **No answer was wrong.**

**Settlement.** It read 1,157 trades in five blocks, four of which came in parts. All gateways but the last lied, of 3 or 6, by frames and by Connect. With 18 lies, an honest control and two links, that made 152 runs.
The liars delayed parts by 0.9 to 50 s, hung, pleaded overload, turned after three true parts, refused, flipped bits, sent nothing, sent 200 KB of junk, padded true parts to that size, stripped manifests, or delayed reads and blocks.

| Link | No liar | Beside junk or padding | Beside any other lie |
|---|---|---|---|
| No limit | 0 s | 0 s | Up to 18 s |
| 64 kbit/s | 121 to 156 s | 177 to 696 s, and one run failed | 116 to 299 s, and one run failed |

Both failures were `unavailable`, after the member's minute, beside five liars of six. In one they pleaded overload, which [the rules](../docs/spec/pull.md) price at 24 s a liar. In the other they padded parts, which led to [bug 208](bugs/208-a-part-of-a-manifest-could-be-32-mb.md).

**A wiped dealer** fetched 2,000 batches from six others that took 20 ms to answer, of which two lied. It took 6.4 s with no liar, and 4.7 to 8.2 s beside each of twelve lies.
They left out or forged manifests, gave one block late, were slow, or supplied the dealer's own columns one at a time or just in time.
The guess was that a liar could make itself the preferred supplier and then drip. It can, even with a column that is never checked, but that cost only the 1.8 s of the worst run.

## The planted bug that the search had stopped finding

"A replaced dealer is never asked" had become harmless. Since dealers keep [spares](spares-from-dealers.md), any other acknowledger supplies the column that only the replaced dealer had.
`TestAReplacedDealerIsAskedForItsColumn` showed that: it passed with the plant, passed with no supply from spares, and hung with both. So that test had stopped guarding its fix too.
It now runs with no spares, and hangs under the old plant. The plant now also takes out the supply, and the unchanged search found it in 10 trials.
