# 80. An unused reset never expired

**Status: fixed.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of keys and the handover confirmed it by reading.

**How it showed.** A review found it by reading, and the threat model admitted it. A copy of a reset that its node never took up could take that node over at any later time, until another reset was used.

**Cause.** The ledger asked only that a reset's generation be higher than the node's.

**Fix.** A reset carries a signed expiry, a day after the tool made it, and the ledger refuses it from that block time on. The generation is a time of day too, but is not used for this: one fast clock raises it for all later resets. A node refuses an expired file and says why. A node whose reset expires on its way raises the alarm again and takes another, which it could not have done while it held one.

**Tests.** Without the ledger's check, `TestACopyOfAnUnusedResetExpires` printed `a day later, a copy of the reset gets <nil>`. Without the node's, `TestANodeWhoseResetExpiresTakesAnother` printed `the node does not ask for another reset`. `TestAResetLastsADay` pins the tool's part, and `TestANodeRefusesABadResetFile` has a new row.

**Cost.** A reset is 8 bytes longer, and must reach the ledger within a day. The machine that makes it needs a clock that is less than a day slow, and a fast one prolongs it by as much.

**Attempts to break it.** An independent review had a lying proposer leave its block's time at that of the block before, which on an idle ledger is up to a round old, and after an outage older. Voters took an expired reset in such a block: `TestABackdatedBlockCannotOrderAnExpiredReset` printed `an hour after the reset's expiry, in round 0: <nil>`. They now also go by their own clocks, as for a decree. Unlike there, a voter gives way to a majority of the seats, because any liar can make resets that have expired only by one honest dealer's fast clock. So an expired reset is sealed only at a height that stalls, or if 12 honest clocks are slow beside 21 liars. A second review tried blocks with four expired resets, with a live one before an expired one, and with an expired reset beside an expired decree or under a false header. Each was refused, and used up at most one of the height's refusals. The voter would not have given way on the last two. A reset that had expired by less than the slack of the clocks was taken, as intended.
