# 1610. The closing of a month on an empty ledger was refused

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A month was closed before the ledger's first trade. The command advised `--as-of 0 --without none`, and then refused that, so no closing could list a late deal at position 1 as a correction. A Go caller that kept the summary got the ledger's end, and no error.

**Cause.** A period uses position 0 for "none given".

**Fix.** The closing of an empty ledger is position 0 without `all`. A program that keeps both values, as it is told to, so gets it right with no change. A new field would have been dropped by such a program. The command also takes `--as-of 0 --without none`, which 0.4.0 advised.

**Cost.** An office of 0.4.0 refuses that closing as malformed.

**Test.** `TestTheClosingOfAnEmptyLedgerRepeatsAndLeadsToCorrections`, and `TestAClosingMayBeAtPositionZeroOrHaveItsPositionsInAFile`.
