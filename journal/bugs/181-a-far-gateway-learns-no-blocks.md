# 181. A gateway that is over 2 s from the dealers learns no blocks

**Status: fixed.**

**Found by.** An independent tester, on real processes at 356b2db, while looking into two settlements that had stalled on a starved machine.

**In the end.** A gateway turns to another dealer after 2 s as before, but leaves one request to each open for a minute, and takes its blocks. It still needs a round trip of under 3 s to start, and what it says of its readiness is unchanged. The tests that were expected to fail pass, with their limits unchanged. [The journal](../streams-in-parts.md) has the figures, and the rest of this page is from before that.

**How it showed.** Both gateways of a small ledger were delayed by 2.1 to 3.2 s, for up to 105 s. In 5 runs of 5 no trade got a receipt and every follower stood still, while the dealers went on ordering. At 2.1 and 2.6 s the gateways told followers that there was no later block, so no outage was reported. Followers were current within 7 s of the delay's end, and nothing was lost or skipped. With 1.2 and 1.7 s all kept moving.

**Cause.** A gateway gives each call for blocks a fixed 2 s, so every reply comes too late. Its links stay up and it has once caught up, so it goes on saying that it is ready.

**Fix.** None was tried. The limit should grow while every call times out, in such a way that a lying dealer cannot use it to hold the gateway's polls. A gateway that has had no reply for some time should also stop saying that it is ready.

**Tests.** `TestAFollowerLearnsBlocksOverALongRoundTrip` is expected to fail at 2.1 s, and passes at 1.7 s. It does not cover what the gateway says of itself.

**Cost.** None.

**Attempts to break it.** There is no fix to break. This bug is not shown to be the cause of [the two stalls](../earlier-checks.md#at-full-size-on-a-shared-machine), and in one of them receipts were flowing. The tester found no follower that hung for good. After 12 outages, six of them beside lying gateways, followers were current within 9 s. Beside slow nodes one stood still for 22 s while receipts flowed, and then went on.
