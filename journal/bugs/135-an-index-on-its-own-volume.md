# 135. A node whose index was a volume of its own could not rebuild it

**Status: fixed.**

**Found by.** An independent tester of the fix of bug 130, on real processes at 401bb93.

**How it showed.** With `history/index` a mount point, every start after damage to the index or a rollback failed with `device or resource busy`, three times in three. With a symbolic link the node started, but put its new index on the data volume. Nothing was lost.

**Cause.** A node discarded its index by removing the folder.

**Fix.** It empties the folder, and leaves `lost+found` alone.

**Tests.** Without the fix, `TestTheIndexIsRebuiltInItsOwnFolder` printed `the index has left its volume`. It uses a link, since a mount needs root. The case with a mount point was played again on real processes, and the node recovered.

**Cost.** None.

**Attempts to break it.** An independent tester, on real processes at a62f84e, made each of four nodes' index a mount point, and damaged one of them 17 times under load. In 12 of those turns the node was also killed as it started. It was ready within 6 s each time, with all its records. The index stayed on its volume, `lost+found` was kept, and the record of 750 trades was sound.
