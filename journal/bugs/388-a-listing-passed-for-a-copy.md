# 388. Files that were empty or cut short counted as copies

**Status: fixed.**

**Found by.** Three independent testers, all models, on real processes.

**How it showed.** After a restart, a move's gauges were 0 with every file of columns empty. A wiped dealer was `ready` on such files. A node's own SIGTERM during a put left half a file in a Versity bucket, which counted too, and removing the old archives then destroyed trades. A restart also forgot an unfinished refill.

**Cause.** The survey, a wiped node's search and the check before a drop asked only whether a name had a copy. A survey began at a start only with two archives, and doubts were kept in memory.

**Fix.** Every start surveys every archive, and opens every file. What was never read from that archive is read in full. A file that was made again counts only after a second reading, a wait later. Doubted volumes are kept in the mark. See [the proof of archives](../proof-of-archives.md).

**Tests.** `TestAListedFileIsNoProof`, `TestAMoveEndsOnlyOnceItsFilesHaveLasted`, `TestARestartForgetsNoFlaw`, `TestAnArchiveIsSurveyedAfterAnOutage`. `TestAJoinedNodeOwesItsVolumesUntilItHasFoundThem` required a wiped node to accept a forged file by its listing. It now requires the same speed beside a whole archive.

**Cost.** A node is ready later after a start, by one to three requests for each file, and five minutes later after a refill.

The cut-off copy itself is [531](531-puts-without-a-checksum.md).
