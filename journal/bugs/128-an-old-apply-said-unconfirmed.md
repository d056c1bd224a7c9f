# 128. An old build's `apply` said `unconfirmed` in place of `too_old`

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** After the version had risen, the older build waited out its timeout and advised to apply the decree again, which could never succeed.

**Cause.** Every error of the survey was taken for a passing one.

**Fix.** `apply` ends with `too_old` as soon as it has verified a committee of a later version. A claim alone does not stop it.

**Tests.** `TestARollingUpgradeLosesNoTrade` now runs the older `apply` among its other commands. Without the fix it printed `unconfirmed: whether decree 8 is or will be ordered is unknown`.

**Cost.** None.

**Attempts to break it.** An independent tester ran `TestARollingUpgradeLosesNoTrade`, which uses real processes, at a62f84e. It passed, and failed with `unconfirmed` when the fix was taken out. The test is as strict as before: it gains one command, and loses no check or limit. No other attack was tried.
