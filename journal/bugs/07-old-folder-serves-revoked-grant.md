# 7. A dealer on an old disk served a revoked grant, with no liar

**Status: fixed.**

**Found by.** The check of the promises on real processes, at 1724c7b. A part of it was known before.

**How it showed.** In a check on real processes, a grant was revoked while 21 dealers and a gateway were cut off. One more dealer then restarted on an older data folder, on their side of the cut. Three seconds later the former holder read every trade that they had. By reading, a dealer that had precommitted the revocation and was cut off before it stored the block served the grant too.

**Cause.** A node answers readers once f + 1 dealers are level with it, so that 22 can serve when the rest are down. Nothing told it that it had once been further. And a dealer's precommit kept it from denying a reader, but not from serving one.

**Fix.** A node answers no reader until it has every block that its [watermark](../../docs/spec/storage.md#the-watermark) shows it to have held ([bug 6](06-old-folder-signs-twice.md)). The watermark is synced before a block with a decree takes effect. A node whose watermark is lost does not count itself among the f + 1.

Before a dealer precommits a block that revokes a grant, it syncs that grant's key to the watermark. Until it has a block at that height it answers the holder as unsure, also after a restart or on an old folder. It serves other grants as before.

**Tests.** Without the fix, `TestADealerOnAnOldFolderServesNoRevokedGrant` printed `a dealer that had the revocation serves the grant again`, and `TestVotersDoNotServeAGrantThatMayBeRevoked` printed `a dealer that precommitted the revocation serves the grant`, both at once and after a restart. The check that first showed the bug was played again on real processes under load, with 7 dealers and the same seed. None of 344 reads at dealers that had missed the revocation was served, and eight further faults, with wiped, rolled-back and damaged folders among them, broke no promise.

**Cost.** One sync for each decree, and one for each precommit of a revocation. A dealer on an old folder is not among the 22 who can serve until it has fetched what it held. A dealer that has precommitted a revocation withholds that grant until the height is decided, even if the revocation is never sealed. A dealer that has heard nothing of the revocation still serves the grant, which is [bug 93](93-cut-off-dealer-serves-revoked-grant.md).

**Attempts to break it.** An independent review found that a dealer forgot a revocation that it had precommitted, if it had precommitted another block in the round before and restarted with its log of that round. The replay told the node of the earlier block, although the signer then refused the vote. The node is now told only of a precommit that the signer will give, and again of the locked block at a start. Without that, [AnEarlierRoundDoesNotTakeThePlaceOfAPrecommit](../ibft-tests.md) printed `the node was last told of the block "harmless", and not of "revocation"`. A second review took out each half of the mend, and the test failed each time. With both it passed 30 runs under the race detector. By reading, a start forgets a revocation only for a lock of a later round, which shows that the earlier block was not sealed, and a dealer that has lost its locked block leaves the watermark as it is.

It looked for a precommit of which the node is not told at all, in 400 seeds of unscripted liars with lost logs or old folders, and found none. By reading, a revocation that is never sealed withholds only its own grant, and only until its height is decided. After a blackout at each of 30 writes of a block, f + 1 dealers alone served a reader (`TestAThirdOfTheDealersServeAfterABlackout`).
