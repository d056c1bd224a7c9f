# 371. A threshold of winners that had missed the closing served nothing

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** Two winners of four were killed in the notice, and returned as all other nodes went down. No old trade could be read, although both gateways had every block that they lacked.

**Cause.** A gateway offered only its last block. That rested on some dealer of any threshold having the one before, which is not so in a new committee.

**Fix.** After a read has fallen short on a ledger that has stood still for 3 s, the gateway asks each dealer what it lacks, by the new method `backlog`. It sends the blocks from there on, one at a time, with their manifests.

A gateway keeps only the last 256 blocks, and none from before its own start. Dealers that are further behind still need a node.

**Cost.** At most 64 KiB a second for each dealer, and only while no block comes. A dealer of an earlier build refuses the method, and gets the last block as before.

**Tests.** `TestWinnersThatMissedTheClosingGetItFromTheGateway`.
