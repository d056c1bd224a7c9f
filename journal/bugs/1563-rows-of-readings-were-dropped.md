# 1563. Rows of readings were dropped in silence

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A row above the header, a row after a stray quote, and the second of two meters that agreed were all dropped. A file that was cut off in its last number billed 50 Wh for 5,000. Each gave exit 0.

**Cause.** The reader skipped what it did not understand, and took any quotes.

**Fix.** Every record must be the header, a reading, a total that adds up, or something that cannot be a reading. A record of several lines must be quoted strictly and hide no row. Equal rows are refused. A last line with no line end is refused wherever a cut could change a bill. See [the design](../one-meaning.md).

**Cost.** A whole file with no last line end needs `--confirm whole` if that line's number lowers a deal, and a row that is sent twice needs `--confirm repeats`.

**Test.** `TestASlipGivesTheTruthOrARefusal` and `TestWhatTheReadingsCannotSettleIsNamed`.
