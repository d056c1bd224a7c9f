# 214. The heirs of a transfer that was never ordered could redirect a member's trades

**Status: fixed.**

**Found by.** An independent tester, who tried the limit that [the design](../consortium.md#replacing-the-authority) admitted. No release had it.

**How it showed.** The holders sign `replace-authority`, and then let it lapse or cancel it, as they would if a new key turned out to be in the wrong hands. The would-be heirs sign a roster that claims to descend from the one in force, with a thief's key on bob's card. A lying gateway serves it.
Both SDKs saved a trade "with bob" that bob could not read and the thief could. Members also took the true roster under those heirs' signatures. By reading, a member or gateway that kept it would trust the heirs at its next start, and refuse the true authority's later rosters.

**Cause.** A transfer has no expiry and no place in the order. A verifier asked only that a succession go on from the mandate that it knew.

**Fix.** A roster from the network counts only if its signers are those of the verifier's mandate, or are retired and vouched for as before. That mandate comes from a committee, a verified decree, or a roster that the user gave.
True heirs would then be refused between their decree and the next committee, so the ledger holds back their first roster until that committee sits. `apply` repeats it meanwhile.

Taking the very roster that a header names, whoever signed it, would have needed no rule in the ledger. But members and gateways keep what they fetch, and trust its succession at the next start.

**Tests.** `TestHeirsOfAnUnorderedTransferMisleadNoMember`, `TestHeirsOfAnUnorderedTransferMisleadNoTypeScriptMember` and `TestNewKeysChangeNoRosterUntilACommitteeHoldsTheirMandate`. The first two failed before the fix.

**Cost.** After a replacement, changes of members and gateways wait for one handover. A member that has learned no committee since the replacement fetches no roster of the heirs until it has, which any read, save or look-up sees to.

**What is left.** Such heirs can still sign an anchor, since a newcomer must be able to jump by the anchor of keys that it has not heard of. A false committee takes 22 shares of the chain key as well.

**Attempts to break it.** None by another tester.
