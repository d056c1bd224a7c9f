# 372. A reset by a fast clock barred those from a backup of the folder

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** One reset was made with a clock that was a year fast. The operator's folder was later restored. Every further reset was refused for its generation, and the node advised the same command again.

**Cause.** The generation is the time, and the only memory of the last one was a file that the backup lacked.

**Fix.** The tool also exceeds the generations in the node's spare. For a node that has lost that too, the alarm's command has `--after`. Both come from a machine that a thief may have had, so they are bounded, and are not noted for the operator's other nodes.

**Cost.** None.

**Tests.** `TestAFolderFromABackupOutranksAResetByAFastClock`.
