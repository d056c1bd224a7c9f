# 262. A restart forgets that a gateway forged

**Status: fixed.**

**Found by.** [The check of daceb98](../check-of-daceb98.md), at 16 dealers with seed 1799449096, where `few-from-escrow` followed `lying-gateways`. It broke B15 and P29.

**How it shows.** One dealer and its standby kept up with the blocks, but showed `fetching 28 columns` or so in place of `ready` through two waits of 180 s. They were ready once the load had stopped.
Saving went on meanwhile, and no trade was lost.

**Cause.** A node keeps its convictions and accusations in memory alone (`internal/node/forgery.go`). In `lying-gateways` the gateway g2 was convicted of forging a column root. It then turned honest, and stayed listed.
The next scene restarted every dealer but n12, and nobody accused g2 again. So fifteen dealers took its batches, while n12 refused them, and its pool had to fetch its column of each. A node that lacks any column is not `ready`.
The logs show the convictions and restarts, but a refused delivery is not logged. In the record, that seat is among the holders of 34% of the trades of those minutes, and each other seat of 67 to 77%.

By the same cause, a gateway that still lies is let back in until it is convicted again.

**Wrong guess.** The first suspect was the fix of [bug 261](261-queued-copies-are-rebuilt.md), since the two nodes are pool mates. The code at fault is the same as at 4e1e733.

**What to do.** Have the authority remove the gateway, as the log and the runbook say. The check does not.

**Fix.** An accuser still stores the columns that are its proof. It now keeps its accusations in a file, and accuses again after a restart. A restarted dealer so convicts again within a minute.

**Cost.** Restarting every node no longer pardons a gateway, which needs a new key, as the runbook says. If all its accusers are wiped or have dropped that batch, dealers can still disagree. That came to pass as [bug 652](652-an-archived-forgery-cannot-be-heard.md).

**Tests.** `TestDealersAgreeOnAForgingGatewayAfterRestarts` failed in ten runs of ten without the fix. It has no load, and the promise check's two scenes were not played again.
