# 398. Nodes dropped history into a bucket that their key could empty

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** Only a sentence in the guide forbade such a key.

**Cause.** The check of a bucket asked only for versioning.

**Fix.** Before a drop, a node asks to delete a version that does not exist. Unless that is refused, it drops nothing, and a move to that bucket does not end. `archive_key_may_delete` turns this off, for Object Lock and for `sealed dev up`.

**Tests.** `TestABucketKeepsOnlyIfItsKeyCannotDelete`, `TestNothingIsDroppedIntoABucketThatABadNodeCouldEmpty`.

**Cost.** One refused request an hour from each node.

**What is left.** A key that cannot delete, but can change the bucket's policy or lifecycle, passes. A rule that is already set is now found ([820](820-a-bucket-that-expires-its-files.md)).
