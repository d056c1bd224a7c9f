# 543. `mend` failed after it had mended the damage

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In 8 of 56 tries with single log files, it named healthy later manifests as lost.

**Cause.** Since the fix of bug 402 it took any manifest that the copies lacked for damaged. It may lie in the next file.

**Fix.** Past the folder's end, only a manifest of which a damaged stretch has a trace counts. None of the 56 fails now.

**Tests.** `TestAManifestInAFileThatWasNotCopiedIsNoDamage`.

**Cost.** None.
