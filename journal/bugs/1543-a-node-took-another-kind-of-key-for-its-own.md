# 1543. A node took a gateway's key file for its own

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `key` naming a gateway's file, a node ran, and wrote its twin and watermark into that folder, which operators are told to back up. It said that it was locked out, and the reset that its log named then overwrote the file. A member's key was lost in the same way.

**Cause.** Any file that is not a node's key counted as a damaged one, and a node runs on without its key.

**Fix.** A file of text is not a lost key. That covers every other kind of key, tokens, certificates and a ledger's documents. The first fix looked only for a secret line, and would have let a reset overwrite genesis. The node refuses to start, and names the setting.

**Cost.** None. The empty file of the node's lock is still left in that folder.

**Tests.** `TestAnotherKindOfKeyIsNotTakenForALostOne`.
