# 1534. Nodes were stocked without the deposit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Four nodes of a young ledger were wiped in turn, each once the last was stocked. None then had the deposit, in five runs of six.

**Cause.** A node first asked for the deposit after one or two seconds, and after failures as rarely as every 20 minutes. Nothing told `permit` of it.

**Fix.** `OwesDeposit` stands against being stocked. The debt needs no file, since each run compares the deposit's own file with the ledger. It ends when the deposit is whole on the disk, or when f + 1 other nodes have given all that they have, because a deposit whose dealers died too soon never becomes whole. While it is the last thing that the node owes, the node asks at once, and then every 2 s. A deposit that is made while the node runs is owed only after the first attempt, so that a founding makes no node unready.

**Cost.** A wiped node is stocked later by one request and the check of a quorum's dealings. Nothing is added to a deal's path.

**Tests.** `TestAWipedNodeIsNotStockedWithoutTheDeposit`.
