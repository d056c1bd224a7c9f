# 1661. One flipped bit in a cursor skipped deals in silence

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A cursor's position 1 read 5, and the next run gave one deal of five, with exit 0. A file that held only a position was taken likewise, whichever member or ledger it was of.

**Cause.** None of a cursor's 320 characters checked its position.

**Fix.** Its text ends in a hyphen and 32 bits of a hash, in Go and TypeScript. The cursors of 0.4.0 have no hyphen, and are still read. No single flipped bit turns the new form into the old.
Hashing the position into the owner would have kept the length, but could be checked only once the member's name is known, and callers set `Position` themselves. The command takes a bare position only from `--after`.

**Cost.** 0.4.0 refuses the new form.

**Test.** `TestNoFlippedBitMovesACursor`, `TestACursorsFileNeedsMoreThanAPosition`, and TypeScript's test of damaged cursors.
