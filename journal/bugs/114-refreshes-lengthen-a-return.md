# 114. Liars' refreshes lengthen a returning member's start

**Status: fixed.**

**Found by.** An independent review of the fix of [bug 95](95-chain-key-fools-newcomers.md), by reading.

**Cure.** [Escrow](../escrow.md) replaced the refresh. At the default period liars can add no epoch (`TestLiarsAddNoEpochAtTheDefaultPeriodAndFewInLongerOnes`), and a member fetches one step for each (`TestAReturningMemberFetchesOneCommitteeForEachRound`). Epochs that a ledger gained in version 1 remain, until an anchor covers them. The rest of this file tells how things stood before.

**How it showed.** A member with a checkpoint that was four hours old fetched 800 committees before its first trade, where those hours have 16 rounds. Promise P30 allows a newcomer 672 at most. At 64 seats 800 are 18 MB, which by the figures of [bug 12](12-old-chain-shares.md) take Go 2.5 s and TypeScript 58 s on loopback. By arithmetic, a day away is 4,800 committees or 106 MB, and 30 days are 144,000 or 3.2 GB, where a ledger without refreshes has 2,880 or 63 MB. Nothing is lost and no answer is wrong. A call that runs out of time keeps what it has learned, and the next goes on from there.

**Cause.** A checkpoint from the last 30 days anchors a member, which then takes each committee only by the seal of the one before. That is bounded in time and not in epochs, and liars can end 49 more epochs in each round of 15 minutes by asking for refreshes. The same holds for a running member or gateway that was cut off, and for a newcomer that restarts on its way from a roster's pin. TypeScript has the same rule.

**Fix.** One was built in Go and not kept. It ended the checkpoint's anchor after 672 epochs, as a roster's ends, and the member then fetched no more than a newcomer. But a thief of old chain shares served those 672 true committees and then its own, and "Submit gave a receipt of epoch 1099511627777 for a trade that is not on the ledger". Liars would thus cut the 30 days for which a checkpoint protects a member to under four hours. A cap of 2,880 would cut them to 15 hours. A wrong answer is worse than a slow start.

No rule in the client can do better with the present proofs. A member that has checked the seals up to some epoch knows of no later key but the chain key. Whatever it then takes without the next seal rests on that key alone, so the thief can make it too. These were considered, and not built:

- **To take the short proof if the gateways agree.** A thief that delays the honest gateways is then the only one heard.
- **To count only draws, and skip refreshes.** Each refresh replaces the voting keys, so the next draw is sealed by keys that the member has not seen. A key that outlasted refreshes would be a new one in the protocol, and thefts of it would add up over 50 epochs, each of which may have 21 other faulty dealers.
- **To allow fewer refreshes.** Honest dealers that have lost their keys wait for the same ration, which is already too tight ([bug 51](51-a-third-loss-of-keys.md)).
- **To fetch many committees in a call, with only their voting keys and seals.** That would save round trips and about three quarters of the bytes, but set no bound.

The last of these has since been built, with [anchors](../anchors.md), and the short proof is gone. An epoch now costs 5.4 KB, so a day of refreshes is 26 MB, and a walk begins at the last anchor. But newcomers, starting gateways and commands have lost their cap of 672 epochs, so this bug now reaches them too: by arithmetic, 780 MB if liars refresh for the whole month between two anchors.

**Tests.** [LiarsRefreshesDoNotLengthenAReturningMembersStart](../escrow-tests.md) is expected to fail, with `after four hours away, the member fetched 800 committees`. `TestLiarsRefreshesDoNotOpenAReturningMemberToOldChainShares` sets the thief on the same member, and passes. The cap made the first pass and the second fail, and a fix must pass both. They use four seats in memory, and make the epochs directly.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break.
