# 333. One flipped bit in the database gave a wrong bill

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A bit of `books.db` changed a deal of 1,193,046 Wh to 5,387,350, with exit 0. Others changed a buyer, or hid a deal.

**Cause.** Neither database checks its pages by default, and the tables had no checksum.

**Fix.** Rows have checksums, and the ranges that answers read have sums of those. See [the office's proofs](../proven-tables.md).

**Cost.** Slower commits and statements, and one more reading of the ledger at the upgrade. That page has the figures.

**Test.** `TestNoChangedOrMissingRowGivesAWrongAnswer`, `TestNoFlippedBitGivesAWrongAnswer`, `TestRowsThatAreMissingWithTheirSumsAreRefused`, and for the migration `TestTheTablesOfVersion1AreCheckedAgainstTheLedger`.
