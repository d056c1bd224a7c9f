# 1842. A second call slowed every statement of all members

**Status: fixed.**

**Found by.** An independent tester, a model, who timed 0.4.1 against 0.4.0.

**How it showed.** A statement of 100,000 sales took about 570 ms, where it had taken 350.

**Cause.** `sealed statement` asked for stale shares in a second call. We had guessed that the check was dear. But the delay was about 200 ms for a month of one deal too: the caller proves the ledger's tip and its write-offs again, and the office the roster and the grants, one after another.

**Fix.** The office runs the same check beside any statement or listing of items that makes a new closing. If that finds nothing, for the same closing, the answer's end says so, and `StaleShares` makes no call about that period and closing.
Otherwise, and with an earlier office, the second call is made as before. Making both calls at once was rejected, since each command would take two of the member's four calls.

At one office of this build, with 20,000 sales, twenty statements took 166 to 280 ms by the command of 0.4.0, 338 to 455 by that of 0.4.1, and 173 to 282 by the new one.

**Cost.** A caller that does not want the check waits up to 50 ms for it. A check that outlasts the statement by more is thrown away, and is done again by the second call. Corrections always make that call.

**Test.** `TestANewClosingsCheckOfStaleSharesTakesNoSecondCall` and `TestAStatementSaysThatNoShareIsStaleOnlyOfItsOwnClosing`.
