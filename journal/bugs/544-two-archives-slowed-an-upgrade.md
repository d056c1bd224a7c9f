# 544. An upgraded node with two archives was long not ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** It read both in full, and then waited five minutes.

**Cause.** The mark of e4252846 names no archive, so it counted only if there was one.

**Fix.** It counts for the first, whose files are all still opened. The second is read in full meanwhile.

**Tests.** `TestAnUpgradedNodeWithTwoArchivesIsSoonReady`.

**Cost.** If the first is the new one of a move, decay inside its older files waits for the scrub.
