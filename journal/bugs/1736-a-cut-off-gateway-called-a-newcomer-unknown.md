# 1736. A gateway that was cut off called a newcomer unknown

**Status: fixed.**

**Found by.** The fix of bug 740, which left it.

**How it showed.** In a test, a gateway that reached no dealer answered `unknown_member` for a key that a later roster may have admitted.

**Cause.** The gateway doubted its roster only until it had first caught up, or if its own last block named another.

**Fix.** It says `unavailable` while it has links to fewer dealers than a quorum, or while its proofs of the tip have failed for ten seconds. A key that its roster shows to be replaced is still refused, since no later roster brings it back. The age of the last block would not do as a test, because an idle ledger seals none. The old answer remains possible until the gateway notices that it is cut off.

**Cost.** A stranger, or a member that was removed, is told to try again while the gateway has no quorum.

**Test.** `TestAGatewayThatIsCutOffCallsNobodyUnknown`.
