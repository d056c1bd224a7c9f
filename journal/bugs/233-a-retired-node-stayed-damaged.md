# 233. A retired node never mended a batch, and said for ever that it was mending

**Status: fixed.**

**Found by.** The storm with seed 113342000058, whose check "whole nodes" failed in 4 of 72 runs, and then in 1 of 7.

**How it showed.** A node that had been replaced still reported a damaged record after ten minutes. No trade was lost, and no answer was wrong.

**Cause.** A damaged manifest or column is a gap, and a node with no seat closed no gaps. Others ask such a node as a last resort, and cannot get past a block whose manifest it lacks.

**Fix.** It now fetches damaged manifests. It has no seat whose column it could fetch, so a damaged column counts only as missing, like those of all later batches.

**Tests.** `TestARetiredNodeMendsItsManifestsAndGivesUpItsColumns`. The storm, which is unchanged, passed 58 of 58 runs.
