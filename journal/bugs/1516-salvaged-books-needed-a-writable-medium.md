# 1516. Salvaged books could not be read unless they could be written

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** On a read-only volume, or after `chmod 400`, `statement --books` failed with an error of SQLite.

**Cause.** Opening books takes the writer's lock, and may migrate them.

**Fix.** Books that may not be written to are copied into a private temporary folder, which is removed afterwards. [What salvage knows](../what-salvage-knows.md) says why they are not opened read-only.

**Cost.** Each such statement copies the file. A process that is killed leaves its copy, which only its owner can read.

**Test.** `TestBooksThatMayNotBeWrittenToAreReadFromAPrivateCopy`.
