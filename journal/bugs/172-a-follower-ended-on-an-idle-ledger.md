# 172. On an idle ledger, one paused or lying gateway ended a follower that had a timeout

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** A Go program followed an idle ledger with `WithTimeout`, and one of its two gateways answered every poll. With the other paused, a timeout of 10 s ended the stream. With the other answering `overloaded` for ever, so did one of 10, 20 or 60 s. `find --follow` went on, but reported an outage. No answer was wrong. TypeScript has no streams.

**Cause.** A poll ended only once every gateway had said that there was no later block, or had failed. One that is silent or sheds the call does neither, so the poll lasted until the member's timeout.

**Fix.** Once a gateway has said that there is no later block, and half of the member's timeout or reporting interval is gone, the follower asks the dealers to prove the tip. If it has that block already, the poll ends and the next begins. Otherwise the poll runs on as before. The proof does not count as an answer to the stream's reads, so it does not put off their timeout.

At first it asked its usual gateway for that proof. A tester found that a liar there which refused blocks and never answered for the tip still ended 8 of 22 followers with timeouts of 4 and 10 s. It now asks first the gateway that said idle, and 48 of 48 went on. `TestAFollowerHasTheTipProvenByTheGatewayThatSaidIdle` fails without that.

To take a gateway's word at the timeout would have been simpler. But a liar could then hide blocks for ever, with no error, while the honest gateways were slow or overloaded.

**Tests.** `TestAFollowerOutlastsAnIdleLedgerBesideAnUnhelpfulGateway` fails without the fix. `TestAGatewaysWordThatTheLedgerIsIdleHidesNoOutage` guards against the simpler cure. In the tester's two cases, run again, all 12 followers were still following after 80 s.

**Cost.** While a gateway holds up its polls, a follower has the tip proven twice in each timeout or interval. One that has neither asks for no proof. If no quorum of dealers answers either, the timeout still ends the stream. By reading, so may one of about 10 s or less, if a liar is the first to say idle and then withholds the proof.

**Attempts to break it.** An independent tester ran followers with timeouts of 4 to 60 s on real processes. One gateway of two was paused, or three of four, or one said `overloaded` through rounds of 7 s. All 24 went on, and had each new trade once and in order. Then one gateway hid new blocks, and in one run replayed old proofs of the tip, while the other shed every call. All 22 followers whose timeout fell within the run ended with an error, as they should.

The liar that withholds the proof, described above, was the one find. After the second change 24 of 24 followers outlasted it, and 24 of 24 outlasted one that also said idle at random.
