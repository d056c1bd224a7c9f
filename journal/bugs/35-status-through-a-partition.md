# 35. `sealed status` said `saving yes` through a partition

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b.

**How it showed.** Four dealers were split two and two, and the operator reached both sides. After a trade had waited for 30 s, every line said `ready` and the command exited with 0.

**Cause.** The report counted only each dealer's word on itself.

**Fix.** A dealer also says to which dealers it has a link. The report needs a quorum of working dealers that each reach a quorum of those. A link is given up after some seconds of silence, so a partition shows only that much later. It is still the dealers' own word: liars can claim to work.

**Tests.** `TestStatusDoesNotSayYesThroughAPartition`, which also sees the answer come back when the partition ends. Without the fix it printed `none can be saved, but sealed status exits 0`.

**Cost.** A node's status has eight more bytes.

**Attempts to break it.** An independent review tried for a false alarm, since idle links close after five minutes. A real cluster that had been idle for seven minutes still said `saving yes`. By reading, a dealer probes its links every second while the ledger is idle, so a partition shows then too.
