# 76. Two processes could use one key file

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review started a second node by hand, with the same key file and another folder and port. It took the seat within a second, locked the first node out, and kept a vault share in its own folder.

**Cause.** Only the history in the data folder was locked.

**Fix.** Before it touches anything else, a node locks `key.lock` beside its key file, and holds it until it ends. A second one stops with `bad_config`, and asks whether another process is using the key. The lock has a file of its own because the key file is replaced in every round. It does not stop a copy of the key file in another folder, which is a theft, and raises the alarm as before.

**Tests.** Without the fix, `TestTwoNodesCannotUseOneKeyFile` printed `a second node ran on the same key file`. The first case was also tried again by hand on real processes, and the second node was refused.

**Cost.** One empty file. The key's folder must be on a file system that has locks.

**Attempts to break it.** An independent review reran the test, and otherwise only read the fix. The lock goes by the key file's path, so a link to that file under another name counts as a copy, and is not stopped.
