# 66. Six hundred members starve settlement of pages

**Status: fixed in part.**

**How it showed.** It was a known limit, shown in simulation. 600 members who each held 31 of a gateway's places for questions had every call for a page of blocks ended, which stops settlement. That is fewer than the 5% of members that may cheat.

**Cause.** A call for blocks took 32 places whatever its page held. With so many members a fair share is less, so its caller was the largest holder, and the first to give way.

**Fix.** A call for blocks comes in with 4 places, and takes more by the size of its page. While the room is crowded a page ends at 192 KiB, so its reader holds less than 2,000 members who fill the room do.

Two parts are open, and no fix for them has been tried. Pages of old blocks come from the dealers, 16 at a time, and at most 256 members wait for a turn, so more than that can keep settlement out. A longer queue would only make each page take many seconds. And, by reading, a page cannot be less than one block, so a very large block still makes its reader the largest holder. Both want a priority for settlement, which a gateway cannot tell from any other member.

**Tests.** `TestHundredsOfMembersCannotStarveSettlementOfNewBlocks`, with 600, 1,000 and 2,100 members. Without the fix each printed `3 of 3 pages were ended on their way`. `TestHundredsOfMembersCannotStarveSettlementOfOldBlocks` is expected to fail with 600. `TestSixMembersCannotShutOutReads` fills the room as before, which now takes eight times as many calls.

**Cost.** Streams make about ten times as many calls at a crowded gateway. A page is built before it is charged, so a call can now be refused after that work. A gateway may hold 4,096 calls that wait for a block, where it held 512.

**Attempts to break it.** An independent review had the members keep still until a page was on its way. Nobody had then been turned away lately, so the page was a full one, and was ended as before: `a page of 2094882 bytes was ended after a lull`. A page is now also short while half of the room is taken, and the test has that case. Members who fill the other half within the time of one page can still end it. The review also checked that `TestSixMembersCannotShutOutReads` fills the room as it did. A second review read the mend for a stream that it could halt, and found none, since a short page still has a block. Members who hold half of the room can now keep pages short without anybody being turned away. It ran both tests of pages 15 times, without a failure, and no new attack.

In `TestHundredsOfMembersCannotStarveSettlementOfOldBlocks`, a greedy member whose wait has run out now asks again at once, so that the result does not depend on the order in which goroutines wake. A second reader found that stricter, with the same limits, and it gave the same result in 20 runs of 20.
