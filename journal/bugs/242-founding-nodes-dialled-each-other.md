# 242. With archives, every founding node dialled every other

**Status: fixed.**

**Found by.** The grid's [report of `peak` with archives](../reports/many-machines/eleventh-peak-archives.json), in which a standby had 1,349 open files and 278 MB, against 165 and 194 MB without them. No release had the fault.

**Cause.** An empty node with an archive looks for the tip, to join from a snapshot. While the dealers prove no block, that search widens to all nodes of genesis. At the founding nobody has a block, so 600 nodes opened 360,000 links, and kept them for five minutes.

**Fix.** A node of genesis that has never held a block asks only the founders and its seeds.

**Cost.** If such a node first starts when all of those are gone, it replays the history.

**Tests.** `TestAtTheFoundingANodeDialsOnlyTheDealers`.
