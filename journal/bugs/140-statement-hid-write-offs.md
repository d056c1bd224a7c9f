# 140. The example statement passed for whole although trades were written off

**Status: fixed.**

**Found by.** A reader of the code. A test then confirmed it.

**How it showed.** With a trade lost and written off, `examples/statement` logged the position, printed totals without it, and exited with 0. A script would have taken those for the whole day's.

**Cause.** It treated a written-off trade like one that binds nobody, although such a trade may be a debt.

**Fix.** It says that the statement is incomplete, names the positions and exits with 1, as it does for positions that no grant covers.

**Tests.** Without the fix, `TestAStatementWithAWrittenOffTradeIsIncomplete` printed `the statement ended with <nil>`.

**Cost.** A lost trade's day is unknown, so every statement whose `-from` is not past it exits with 1.

**Attempts to break it.** An independent tester wrote off two trades on real processes. While they could still be read, the statement counted them and exited with 0. Once the only gateway failed every read, it named both positions and exited with 1. With `-from` past the first it named only the second, and past both it exited with 0. The new test passed 10 times.
