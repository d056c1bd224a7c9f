# 1843. One member could make the office ask its database once for each trade

**Status: fixed.**

**Found by.** A developer, a model, by reading and then by counting queries. It was not shown on real processes.

**How it showed.** By count, a commit and its news took one query for each repeated acceptance or cancellation, and two for each delivery that its deals had. Each commit of a bulk void read all earlier voids of its deliveries.

**Cause.** `edit.displace`, `view.salesOf` and `knownEndings` asked about one row at a time, and `knownVoids` lasted for one commit. Members choose their deliveries, and may repeat an acceptance at will, and all watchers wait for these queries in series.

**Fix.** Each asks about all of a commit's rows at once, and the writer keeps the voids that it has read from one commit to the next.

**Cost.** Up to about 150 MB during a bulk void of a million trades. Beyond that the voids are read again.

**Test.** `TestACommitAndItsNewsTakeNoQueryForEachRepeatAndReadNoEarlierVoid` and `TestNewsTakesTheSameFewRowsAndQueriesForAnyNumberOfDealsAndDeliveries`.
