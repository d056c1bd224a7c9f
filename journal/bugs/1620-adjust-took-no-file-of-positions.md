# 1620. `deal adjust --without` took no file, and took `all`

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `--without @FILE` was refused. `--without all` left out every deal, so with `--confirm no-deals` the command exited with 0 and adjusted nothing.

**Cause.** The command read the flag by itself, and missed what `sealed statement` had learnt.

**Fix.** Both commands read it with one function.

**Cost.** None.

**Test.** `TestAdjustReadsWithoutAsAStatementDoes`.
