# 70. Forty-two liars could make a node hold 2 GiB

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of links and catch-up confirmed it there.

**How it showed.** A review worked it out by reading. Each of 42 lying dealers and winners could keep an unfinished request of 6 MiB on each of eight links. One gateway could keep 8 × 64 MiB in open calls.

**Cause.** What dealers, winners and gateways may have in hand was counted for each link, and a key may have eight.

**Fix.** It is also counted for each key and lane, over all of that key's links. An honest peer has one live link in a lane, so it may do what it did before.

- One request of over 16 KiB is read at a time. If a second link begins one, the older link is closed, since an honest peer redials only when it has given a link up.
- At most 512 calls are open, with 64 MiB between them.
- A large vote or note that is sent as a call is handled on the link's reader, as it would be as a message, so that such calls do not pile up.

By arithmetic a key's unfinished requests now take about 14 MiB at most, or 0.6 GiB for 42 liars. The review also proposed to refuse a delivery by its header unless a gateway sends it. That would lower the figure, and was not done, because links do not know gateways from dealers.

**Tests.** Without the fix, `TestAKeyHasOneUnfinishedRequestInALane` printed `132884 KiB are still held` for four keys, `TestTheOpenCallsOfAKeyDoNotAddUpOverItsLinks` printed `one key has 140 MiB in open calls`, `TestTheWaitingCallsOfAKeyDoNotAddUpOverItsLinks` printed `one key has 4096 calls waiting`, and `TestLargeMessagesDoNotPileUpAsCalls` printed `two are handled at once`. No attack with 42 keys was run against a real node.

**Cost.** Each call of a dealer or gateway takes one more lock, three times. Calls that are still open on a peer's dead link count against its new one until they end.

**Attempts to break it.** An independent review tried to have honest traffic refused. In the run of 64 real dealers that [bug 24](24-unfinished-replies.md) describes, no link was closed and no call refused by these limits. That run had large batches, but a low rate. The review corrected the arithmetic, which had given 11 MiB: since [bug 88](88-missed-seal.md), a third lane takes requests of 4 MiB. The first test failed again with the fix taken out.
