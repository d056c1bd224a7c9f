# 704. A bare mount point passed for evidence that a batch was gone

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. A developer, also a model, then showed it on real processes.

**How it showed.** One dealer of four lost a file of columns while the others' archives were not mounted. Its status listed six healthy batches for a write-off. After one, it put a file without them, and was ready. Every trade was read once the mounts were back, but its own file stayed empty, for the scrub to mend.

**Cause.** A folder with no label was asked like any other, had no copy, and so its node answered that it did not hold the column.

**Fix.** While one of a node's folders shows no label, it answers as for an archive that is down.

**Cost.** A folder that was truly emptied needs its label again before its seat counts towards a write-off. Its node's log already asks for that.

The log still names the positions of a volume after any failed search, and says that the others cannot supply it, which is true. The runbook has every archive mounted and every node brought back before a write-off.

**Tests.** `TestABareMountPointIsNoEvidenceThatAColumnIsGone` failed before the fix.
