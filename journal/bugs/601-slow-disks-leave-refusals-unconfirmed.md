# 601. On slow disks, a stranger's read ended as `unconfirmed`

**Status: fixed.**

**Found by.** The lab's check of P8, in `make test-stalling-disk`.

**How it showed.** With all 16 dealers up, 181 of 200 strangers were told `unconfirmed` in place of `not_authorized`. Nothing was disclosed.

**Cause.** A dealer that had locked on any block denied nobody until it had stored that block, since it might hold a grant. Where syncs take seconds, most dealers are in that state at any moment.

**Fix.** A dealer holds back its denials only for a locked block that has a decree or closes the epoch. No other block can lead to a grant without its vote. It sees each block before it locks, so this needs no write.
A lock from before its start, or one that a lost record may hide, counts as before. Denials of trades, and proofs of the tip, still wait for every locked block.

**Cost.** None is known.

**Tests.** `TestVotersDenyAStrangerWhileABlockOfTradesIsUndecided` fails without the fix. `TestVotersDoNotDenyAGrantThatMayBeInForce`, `TestVotersDoNotDenyAGrantAfterARestart` and `TestOfAHandoversBlocksOnlyTheDecreeAndTheCloseHoldBackDenials` hold the rest.
