# 474. After a second partition, a liar's long turn can delay saving for over 10 s

**Status: fixed.**

**Found by.** An independent tester, a model, who read the fix of [bug 198](198-a-liars-long-turn-after-a-partition.md).

**How it showed.** Beside f liars, the same honest dealer is cut off twice for ten minutes, with no calm between. If the second partition ends in a liar's long turn, that turn gets about 30 s.

**Cause.** A seat's return cuts one long turn to 6 s, but each seat was believed only once while the trouble lasted.

**Dropped on paper.**

- **Believe every return.** One liar that speaks once a minute could then cut each honest long turn. A committee whose rounds need over 6 s would halt for good, which is worse than one pause.
- **Believe again after a long turn that was not cut.** The liars choose which that is, and leave it to one of their own.
- **Believe again after f + 1 seats have had one.** That is sound, but at 64 seats it takes about ten minutes, and lets liars slow the growth of waits again each time.

**Fix.** A seat is believed again once 16 turns have passed with no cut, which include two long ones. Liars can choose the pair, but each lap is drawn anew, so they have both turns of one pair in nine at most. Whole long turns so keep falling to honest seats.

**Cost.** Where rounds need over 6 s, liars can go on cutting one long turn in three. A second partition that is shorter than those 16 turns still ends uncut. By arithmetic that is about a minute after ten minutes of trouble, and a shorter silence never counted as a partition.

**Tests.** `TestASecondReturnCurbsALongTurnToo` fails without the fix, and `TestFeignedReturnsLeaveTwoLongTurnsInThreeWhole` bounds its cost. Both drive the rules for waiting alone. The bug was never shown on real processes.
