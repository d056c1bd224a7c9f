# 652. Dealers disagreed for good on a forging gateway, once its batch was archived

**Status: fixed.**

**Found by.** [The check of 06bf5d8](../check-of-06bf5d8.md), in `few-from-twins` at 64 dealers with seed 1799510591. It broke B15, P29 and P51. Two gateways had been convicted three scenes earlier, and had turned honest.

**How it shows.** Nodes were at the tip, but showed `fetching 7 columns` or so. In three waits of 180 s, 32, 7 and 12 of them were never seen ready. They were ready once the load stopped. Every trade was saved.
By their logs, 9 dealers refused both gateways, 26 refused one, and 29 neither.

**Cause.** There were two.

1. The fix of [262](262-a-restart-forgets-a-forging-gateway.md) has accusers remember, and the others hear them again. But a hearing looked for the manifest only on the node's disk. After the volume was dropped, no restarted dealer convicted on another's proof, while each accuser convicted from its file.
2. A dealer that refused a gateway threw away its own column too. So wherever a quorum still took that gateway's batches, its pool had to fetch every one, and was never ready.

**Fix.** A hearing reads the manifest from the archive. And a dealer keeps a refused gateway's checked column, within that gateway's quota, but still signs nothing for it.
The first alone would leave the same harm when all accusers are wiped, or their archives are down. With the second, a disagreement costs no readiness.

**Cost.** A convicted gateway can fill its quota of pending columns, as any listed one can, until the authority removes it. An accusation can cost one read of the archive, once a minute for each node.
If all its accusers are wiped and join from snapshots, restarts still pardon a gateway until it forges again.

**Tests.** `TestAForgeryIsStillProvenOnceItIsOnlyInTheArchives` fails without the first fix, and `TestADealerThatRefusesAGatewayAloneLacksNoColumn` without the second. The former showed nothing until it wiped a dealer, since a small ledger's manifests stay among the pending deliveries.
The scene has not been played again with the fix.
