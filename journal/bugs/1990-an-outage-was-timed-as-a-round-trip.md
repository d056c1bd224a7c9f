# 1990. An outage of one second gave faulty proposers turns of six

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes. It came with the fix of [bug 1880](1880-a-slow-network-cost-22-turns.md), and was in no release.

**How it showed.** All packets between ten dealers were lost for 1 s, and from then on three of them made no proposal. No trade was ordered for 7 to 11 s, where 0.4.1 took under 1 s.

**Cause.** A turn timed out in the outage, so each dealer sounded the others. TCP delivered the pings once the outage was over, and that wait passed for the round trip.
Only a sealed turn or the next sounding could correct it. The faulty seats sealed nothing, and the next sounding was 10 s away.

**Fix.** A result that lengthens the waits by half is checked at once by a second sounding, as the tester proposed, and the lesser counts. The first holds meanwhile, so a network that is truly slow loses no more turns.
That alone would leave the same pause after slowness that outlasts both soundings. So a dealer also sounds again when half of a lengthened wait has passed with no proposal, and at any timeout. The gap of 20 round trips between soundings is gone.
Sounding whenever half of the wait had passed, with or without a proposal, was tried too. It sent 72,000 messages in the case below, which is more than calm does.

**Cost.** One more sounding when a network turns slow, and one in 2 s while proposals are that late. With 64 seats and messages that take up to 1 s, the simulator still counts 35,000 messages in 20 s, against 63,000 in calm.
After real slowness has ended, a liar that sends a proposal and lets it fail can still have one long turn, of at most 6 s.

**Tests.** `TestASoundingThatTimedAnOutageIsCheckedAtOnce`, `TestALateProposalPutsALongRoundTripInDoubt`, `TestATimeoutPutsALongRoundTripInDoubt`.
