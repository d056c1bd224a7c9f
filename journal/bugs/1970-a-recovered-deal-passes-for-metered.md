# 1970. A recovered deal passes for metered

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A seller's deal of 5,000 Wh is written off, and it sells 5,000 more. The meter says 5,000, and the readings are applied `--without` the loss. The first deal is then recovered, and the month closes with 10,000 Wh.

**Cause.** The office took a run to have seen every trade with a lower position. Neither an adjustment nor a coverage said what the run had left out.
The same mistake hid a recovered cancellation, either half of a void, and an older share of the same readings.

**Fix.** Each reason and each coverage of such a run has an *omission*: the bounds of the set that was left out, and its checksum. If a closing leaves out another set within those bounds, every trade there counts as late.
A run that leaves out trades relies only on traces with the same omission, and otherwise saves a coverage of its own.

| Other form | Why not |
|---|---|
| The whole set in each reason | A reason has 1,024 bytes, and a set may have 4 MiB. |
| The bounds alone | A deal between two losses would be stale however often the readings were applied. |
| Nothing recorded, and every trade in a span that was ever written off is late | Nothing could then show that a later run had seen it. |

**Cost.** If the set had several spans and changes, a seller's deals between them are adjusted once more, though their amounts stay. `--reason` may have 800 bytes beside `--without`, and not 900. A run of an earlier release records no omission.

**Test.** `TestATradeThatARunWasWithoutIsLateOnceItReturns` and `TestARunThatIsWithoutSomeTradesReliesOnNoOtherRunsCoverage`.
