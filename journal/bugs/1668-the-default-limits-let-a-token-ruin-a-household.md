# 1668. Under the default limits, a token bound a household to 1.4 million

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Two offers for a year, one to sell at −2.00 and one to buy at 2.00, each passed every limit.

**Cause.** Power, price and horizon were bounded apart, and nothing bounded their product.

**Fix.** The limit `max_cost`, over all commitments together. [The entry on limits](../a-controllers-limits.md#money-is-limited-too) has the options.

**Cost.** A business must raise one more limit. A commitment of 0.4.0 has no price, and counts at `max_price` until an office lists its deal, or it lapses.

**Test.** `TestAllCommitmentsTogetherCostNoMoreThanTheLimit`, and the scene "stolen token" of `TestAControllerNeedsOnlyTheAgent`.
