# 650. A node called a volume lost everywhere when only its own archive had decayed

**Status: fixed.**

**Found by.** [The check of 06bf5d8](../check-of-06bf5d8.md), in the logs of `spoil-archives` at 16 dealers. No rule looks at it.

**How it shows.** Two nodes warned four times that `the other nodes cannot supply a volume`, and named about 1,030 positions each time. Twelve seats had those volumes whole. The runbook leads from that warning to a write-off.
Until its next success, such a node also excused its own loss, and so could offer keys without its columns.

**Cause.** A seat's file is made from the other seats' columns, by way of the volume's common file in the node's own archive. The mender waits for a common file that is known to be bad. But a survey reads only the tables of all but the latest 64 MiB, so decay in an older one may show only in the attempt. The mender took every failure to make a file for a search in vain, although it had asked nobody.

In the run the errors themselves were not logged. Each of the four volumes had its common file replaced just afterwards, and the test gives the same warning.

**Fix.** A failure to read the node's own archives is marked as such, and counts as no search.

**Cost.** None. The pause after a failure stays, so nothing more is sent.

**Not changed.** Fetched blocks are checked against their committee, which may come from another volume's common file. By reading, decay there still ends in this warning, until that file is replaced.

**Test.** `TestADecayedCommonFileIsNotTakenForALossEverywhere` failed in ten runs of ten without the fix. Three earlier forms of it showed nothing: in a small archive the survey finds both files first, and a seat's copy that is not yet known to be false is never made again.
The scene has not been played again with the fix.
