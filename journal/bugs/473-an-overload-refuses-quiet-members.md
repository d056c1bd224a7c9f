# 473. A lasting overload refuses quiet members too

**Status: fixed.**

**Found by.** An independent reviewer, a model, who saw that `TestALastingOverloadSparesMostMembers` was written for under 2,000 refused members, and [then fitted to its result](../cost-of-refusing.md).

**How it shows.** In the window's model, at twice the capacity for a minute, 5,037 of 40,000 members are refused at least once. The busiest 2,000 send more than the whole excess.

**Cause.** Whenever the window is cut below what is in use, it refuses everyone.

**Tried.** [Headroom for members that hold under two places](../prototypes/headroom-for-quiet-members.patch), while trades are rationed.

| Headroom | Members refused | Worst delay at five times the capacity | Tests that then fail |
|---|---|---|---|
| A quarter | 1,985 | 2.5 s | `TestTheWindowFollowsALinkThatLosesMostOfItsRate` |
| A half | 1,917 | 3 s | That, and `TestOverloadKeepsTheLedgerBusyAndTheBacklogShort` |
| As much again | 1,989 | 4 s | Both |

So the limit can be met, but only by a longer queue, and that is what makes a narrow link collapse. A refused member loses nothing and is told when to return, so the patch stayed out.

A later attempt gave the quarter only to windows of over 256 places. That refused 1,985 members and passed every test of the model, with the worst delay exactly at its limit of 2.5 s. An eighth refused 2,661, and a quarter for members that hold nothing 4,430.
It was not played on real processes. It lengthens the queue in every overload, and the scene `fivefold` has no margin, so it stayed out too.

**Fix.** Since a gateway [has a queue of its own](../own-queue.md), a longer one no longer reaches the link. So the quarter went in, and the window now shrinks slowly. The model refuses 1,978 members, with a worst delay of 2.47 s at five times the capacity. Both are close to their limits.

**Tests.** `TestALastingOverloadSparesMostMembers`.
