# 531. A bucket kept a file that did not arrive whole

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A node that was stopped during a put left half a file in a Versity bucket, which nobody may delete, and which raised `SealedArchiveFalseCopy`.

**Cause.** A put's payload was unsigned, so the store could not tell.

**Fix.** The pass that measured a file now hashes it, and the request signs that SHA-256.

**Tests.** `TestABucketKeepsNoFileThatChangedOnTheWay`. In the tester's case every copy in the new buckets is now whole.

**Cost.** Each file's pages are hashed twice, and a common file is packed once more. That is paced, and off the path of trades.
