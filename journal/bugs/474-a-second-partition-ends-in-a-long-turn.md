# 474. After a second partition, a liar's long turn can delay saving for over 10 s

**Status: open.**

**Found by.** An independent tester, a model, who read the fix of [bug 198](198-a-liars-long-turn-after-a-partition.md).

**How it shows.** Beside f liars, the same honest dealer is cut off twice for ten minutes, with no calm between. If the second partition ends in a liar's long turn, that turn gets about 30 s.

**Cause.** A seat's return cuts one long turn to 6 s, but each seat is believed only once while the trouble lasts.

**Tried, on paper only.**

- **Believe every return.** One liar that speaks once a minute could then cut each honest long turn. A committee whose rounds need over 6 s would halt for good, which is worse than one pause.
- **Believe again after a long turn that was not cut.** The liars choose which that is, and leave it to one of their own.
- **Believe again after f + 1 seats have had one.** That is sound, but at 64 seats it takes about ten minutes, and lets liars slow the growth of waits again each time.

**Tests.** `TestASecondReturnCurbsALongTurnToo` is expected to fail. It drives the rules for waiting alone.
