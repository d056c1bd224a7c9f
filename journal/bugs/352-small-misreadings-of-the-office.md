# 352. A day could start late, and a password could show

**Status: fixed.**

**Found by.** An independent tester, a model, as leads.

**How it shows.** Where clocks repeat midnight, as in Amman in 2021, a day began at the second one. `--zone localtime` took the machine's zone. The part of a password after an `@` was printed as a host. `settle --out -` made a file of that name.

**Cause.** None of these inputs had been thought of.

**Fix.** A day starts at its first midnight, and the other three are refused.

**Test.** `TestADayStartsAtItsFirstMidnight`, `TestAPasswordWithAnAtSignIsRefusedUnseen`, and the transcript `office.txt`.
