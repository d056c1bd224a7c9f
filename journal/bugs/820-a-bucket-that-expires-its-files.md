# 820. History was dropped into a bucket that said it would delete it

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** Under a lifecycle rule that expires objects, or a prefix that is excluded from versioning, volumes were dropped and nothing was logged.

**Cause.** The check of a bucket asked only whether versioning was on and whether the key could delete. It threw away what each answer says about expiry, and took `null` for a version.

**Fix.** A node reads the lifecycle rules, heeds a date of deletion on any file that it reads, and makes a trial put after it has read a file with no version. See [archives-that-will-last](../archives-that-will-last.md).

The first fix missed a rule that lists `GLACIER` before a class that can be read, since the S3 client keeps only the last transition. The node now reads those from the answer itself.

**Tests.** `TestEveryTransitionOfALifecycleRuleCounts`, `TestALifecycleRuleThatCouldReachTheFilesIsUnsafe`, `TestAFileWithADateOfDeletionIsUnsafeUntilItHasNone`, `TestFilesWithoutVersionsAreUnsafeUntilPutsGetOne`, `TestNothingIsDroppedIntoABucketWhoseRulesWouldEmptyIt`.

**What is left.** A store that hides its rules and dates no file passes. The behaviour of AWS and MinIO was mocked from their documents, and not run.
