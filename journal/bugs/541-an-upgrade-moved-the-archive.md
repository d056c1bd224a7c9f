# 541. An upgrade changed an archive's place in silence

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `../archive` in a config behind a symbolic link, the node refilled a second archive elsewhere.

**Cause.** Archives were exempt from the check for data at the old place, since their mounts may hang.

**Fix.** The check is made at the start, under the deadline that their other check has.

**Tests.** `TestALinkLeadsNoArchiveAwayFromItsFiles`.

**Cost.** None.
