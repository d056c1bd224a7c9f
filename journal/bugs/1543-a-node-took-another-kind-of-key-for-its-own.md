# 1543. A node took a gateway's key file for its own

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `key` naming a gateway's file, a node ran, and wrote its twin and watermark into that folder, which operators are told to back up.

**Cause.** Any file that is not a node's key counted as a damaged one, and a node runs on without its key.

**Fix.** A file with the secret line of a gateway, member, operator, authority or auditor is not a lost key. The node refuses to start, and names the setting.

**Cost.** None. The empty file of the node's lock is still left in that folder.

**Tests.** `TestAnotherKindOfKeyIsNotTakenForALostOne`.
