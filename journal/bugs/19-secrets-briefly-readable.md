# 19. Another local user could read a share of the vault key

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A node ran in a folder that others could enter, with the usual umask. Another user opened `secrets-N.new` in a loop, and in the first handover read the dealer's voting key and vault share. A review saw this on real processes in six runs of seven.

**Cause.** `disk.OS` created each file for all to read, and made it private afterwards. Whoever opened it in between kept the descriptor. Files that `OpenReadWrite` or `Lock` created were never made private at all.

**Fix.** Every way in which `disk.OS` makes a file now creates it with mode 0600. The other writers of secrets (`config.Create`, the outbox and settlement's file) did so already.

**Tests.** `TestFilesArePrivateFromTheirFirstMoment` does not race. With a umask of zero, it has the kernel report every change of mode, for each way of making a file. Without the fix it printed `Replace made the file private only after it existed` and `OpenReadWrite left a file of mode -rw-rw-rw-`. The original race was run again on real processes, through eight handovers, and won nothing.

**Cost.** Up to three more system calls when a file is made or opened for writing.

**Attempts to break it.** An independent review read every place where the programs create a file, and listed the modes in a real cluster's folders. Only configs, logs and process IDs were open to others. The test failed again when files were created for all to read.
