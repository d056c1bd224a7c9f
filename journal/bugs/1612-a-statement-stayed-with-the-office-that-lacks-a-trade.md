# 1612. A statement stayed with the office that lacked a trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Only the second of two offices had read a deal before it was written off. Repeating its month failed with "ask an office that has them", although the profile listed one.

**Cause.** The client chose an office, gave out its lines, and only then learned from the summary what it lacked. It did not turn from an office that said `unconfirmed` either.

**Fix.** If a closing counts a written-off trade, the client first asks each office for an empty statement, and begins with one that has the trade. If none has, it prints what it can and fails, as before. Having the office refuse before its first line would have ended that, and would not work with an office of 0.4.0.

**Cost.** A member of several offices asks a gateway for the write-offs at each statement. It makes the extra calls only if its closing counts one.

**Test.** `TestAStatementTurnsToTheOfficeThatHasATradeWhichIsWrittenOff`.
