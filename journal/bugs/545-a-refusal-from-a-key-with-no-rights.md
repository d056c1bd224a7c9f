# 545. Volumes were dropped into a bucket that the nodes' key could empty

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A node began a move before its key had any rights, and the key was then given all.

**Cause.** The refusal to delete was believed for an hour.

**Fix.** It is remembered only if the key could use the bucket at that time.

**Tests.** `TestAKeyThatHadNoRightsIsAskedAgainWhetherItMayDelete`.

**Cost.** One more request an hour.

**What is left.** Rights that are widened later are noticed within the hour.
