# 205. The agent believed a disclosure that old voting keys had forged

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it. No release had the fault.

**How it showed.** An author with a quorum's voting keys of a past epoch made a second receipt for a trade that was truly saved. `POST /v1/verify` accepted it with another body, another time or another roster. The last two could turn an expired offer, or one under a retired key, into a deal.

**Cause.** The agent looked up the true receipt only to learn its committee, and threw it away.

**Fix.** `Member.ConfirmReceipt` compares the two receipts' headers, positions and committees. The answer's field `unanchored` has gone, since the agent now refuses what the look-up does not confirm.

**Tests.** `TestOldVotingKeysForgeNoDisclosureForAnAgent`. All nine of its cases passed for genuine before.

**What remains.** `sealed verify` has no network, and still accepts these, even with `--anchor`. A thief's gateway can still fool the look-up of a member that is pinned no later than the stolen keys. Both are limits of [bug 95](95-chain-key-fools-newcomers.md).
