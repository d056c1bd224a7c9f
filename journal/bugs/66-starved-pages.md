# 66. Six hundred members starve settlement of pages

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of the gateway and the save path confirmed it there.

**How it showed.** It was a known limit, shown in simulation. 600 members who each held 31 of a gateway's places for questions had every call for a page of blocks ended, which stops settlement. That is fewer than the 5% of members that may cheat.

**Cause.** A call for blocks took 32 places whatever its page held. With so many members a fair share is less, so its caller was the largest holder, and the first to give way.

**Fix.** A call for blocks comes in with 4 places, and takes more by the size of its page. While the room is crowded a page ends at 192 KiB, so its reader holds less than 2,000 members who fill the room do.

That first fix left three ways open. Pages of old blocks come from the dealers, 16 at a time, and at most 256 members waited for a turn, so more than that kept settlement out. A page cannot be less than one block, so a very large block still made its reader the largest holder. And a well-timed flood could end a single page.

Two changes close them. Members who wait for the dealers keep their seniority when they are turned away, so each other member passes them at most once. That ends starvation, but an equal share is too little for settlement. So it now proves its grant key with each call for blocks, and while the ledger has a grant for that key, its questions have a room of their own and go first among those who wait. Members who share a key count as one, so a thief of settlement's grant key competes with it until the grant is revoked.

**Tests.** `TestHundredsOfMembersCannotStarveSettlementOfNewBlocks`, with 600, 1,000 and 2,100 members. Without the fix each printed `3 of 3 pages were ended on their way`. `TestHundredsOfMembersCannotStarveSettlementOfOldBlocks` has 600 and 2,000 members, and without seniority printed `settlement got no page in 1m0s`. With no precedence for grants, `TestNoCrowdCanEndAGrantHoldersPage` printed `page 0 was ended on its way`, and `TestAGrantHolderFetchesOldPagesAheadOfTheCrowd` printed `overloaded`. `TestOnlyAGrantInForceGivesPrecedence` tries a copied claim, a key with no grant, a shared key and a revocation. `TestOnlySettlementClaimsItsGrant` checks the SDK. The attacks run against one gateway in simulated time, and none ran on real processes. `TestSixMembersCannotShutOutReads` fills the room as before, which now takes eight times as many calls.

**Cost.** Streams make about ten times as many calls at a crowded gateway. A page is built before it is charged, so a call can now be refused after that work. A gateway may hold 4,096 calls that wait for a block, where it held 512. The room for grants can hold 512 MiB more, a call for blocks by settlement has 96 more bytes, and a gateway that serves settlement fetches the registry after each decree. A gateway learns that a member holds a grant key, where it had only seen the member ask under that key.

**Attempts to break it.** An independent review had the members keep still until a page was on its way. Nobody had then been turned away lately, so the page was a full one, and was ended as before: `a page of 2094882 bytes was ended after a lull`. A page is now also short while half of the room is taken, and the test has that case. Members who fill the other half within the time of one page can still end it. The review also checked that `TestSixMembersCannotShutOutReads` fills the room as it did. A second review read the mend for a stream that it could halt, and found none, since a short page still has a block. Members who hold half of the room can now keep pages short without anybody being turned away. It ran both tests of pages 15 times, without a failure, and no new attack.

In `TestHundredsOfMembersCannotStarveSettlementOfOldBlocks`, a greedy member whose wait has run out now asks again at once, so that the result does not depend on the order in which goroutines wake. A second reader found that stricter, with the same limits, and it gave the same result in 20 runs of 20.

An independent review turned the precedence against members. Nine holders of a grant who asked all the time took every place at a narrowed desk, and the ledger may have 1,024 grants. Holders now get no two turns in a row while another member waits, and cannot fill the queue against it. Without that, `TestPreferredMembersCannotTakeEveryTurn` printed `100 places came free, and none went to the member who is not preferred`. This mend has had no second reader.

By reading only, the review found that a claim is of no use with another member's token or on another ledger, that it reaches no node, and that a gateway keeps one key for each member and one account for each grant. The tests of old blocks keep their limits, and the fake dealers only gained a registry.
