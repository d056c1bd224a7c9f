# 185. Replacing a file destroyed a symbolic link

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** `authority apply` succeeded on a link to the gateways' roster and left that roster as it was, so a removed member went on reading. A node's linked key moved off its volume at the next round, and a member's at `replace-key`. Links also hid a key that lay inside the data folder.

**Cause.** A rename replaces the link and not its target, and paths were compared as text.

**Fix.** `disk.Resolve` follows links, also to a file that is yet to be made. Keys, rosters, proposals, descriptors, slips, checkpoints, the watermark and the signing record are replaced where they lie, and TypeScript does the same for its two caches. The locks of a key and a checkpoint lie beside the target. A member's former key stays on the volume of the present one. A replaced plain file keeps its owner and mode, or a gateway could not read the roster that root had replaced. [The choices](../files.md) are in the journal.

**Tests.** `TestFilesAreReplacedThroughLinks`, `TestAReplacedFileKeepsItsReaders` and `TestPathsAreComparedByWhereTheyLead`. The transcript `links.txt` plays the three cases on a running cluster.

**Cost.** A few more system calls for each replacement. A link that an older build destroyed must be made again by hand. A roster's other hard links still keep the old content, and single files of a node's history or ordering log must not be links.

**Attempts to break it.** An independent tester switched the fix off, and a test failed.
