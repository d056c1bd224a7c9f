# 1020. A count of lost trades could stand for others, and a new office could not repeat a month

**Status: fixed.**

**Found by.** A review of the code by a model, and what [689](689-a-refilled-office-takes-an-old-count.md) had left open.

**How it showed.** `--lost N --lost-through P` named the written-off trades by their number and the last position. If some returned and as many earlier ones were written off, an old pair passed,
and the bill lacked deals that nobody had accounted for. An office that was restored or filled again refused to repeat a month that was closed while trades were lost.

**Cause.** When a trade returned was one database's history, and the caller's count stood in for the positions.

**Fix.** [A closing names its positions](../closed-periods.md#the-closing-names-its-positions), as `--without`, and no statement reads the office's history.

**Tests.** `TestOfficesOfAnyHistoryGiveTheSameAnswersForTheSameClosings`, `TestEveryClosingIsHeldToWhatIsLackedAndWrittenOff` and `TestAnOldCountStandsForNoEarlierWriteOff`.
