# 267. Full disks used up a gateway's quota at the healthy dealers

**Status: fixed.**

**Found by.** An independent tester, a model, with 350 trades of 65 KB a second. e4252846 passed that twice, so the fix of 234 probably brought it out.

**How it showed.** Saving stayed stopped for up to a minute after there was room again, against P42.

**Cause.** The gateway recalled each batch that met the full disks, and sent the next at once. The dealers with room stored them all, and charged them to its quota, which only a block or a minute refunds.

**Fix.** While full disks leave no quorum, only 100 places a second are sent on, as probes. The rest get at once the refusal that they would have got anyway. One trade a second would also have shown when there is room, but would refuse a light load that the disks could already take.

**Cost.** A trade's path has one more atomic load.

**Test.** `TestFullDisksDoNotUseUpTheQuotaAtADealerThatHasRoom`, in which a dealer stored 25 MiB in 20 s without the fix.
