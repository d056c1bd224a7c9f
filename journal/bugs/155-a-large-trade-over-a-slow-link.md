# 155. A large trade cannot be read over a very slow link if there are many gateways

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 9bdd797.

**In the end.** In both SDKs a read has as long as its gateway keeps sending. Copies still share the link, so it takes 33 s where one gateway takes 9. `submit` is [bug 458](458-a-large-trade-over-a-slow-uplink.md). The tests that were expected to fail pass, with their limits unchanged. [The journal](../streams-in-parts.md) has the figures, and the rest of this page is from before that.

**How it showed.** Over a link of 64 kbit/s, with six gateways, `sealed read` of a 64 KB trade failed as `unavailable` after a minute in 3 runs of 3, and TypeScript's `read` in its one run. `submit` of that trade failed in 1 of 2. With one gateway a read took 9 to 12 s. At 128 kbit/s 1 read of 3 failed, and at 256 kbit/s none did. Nothing is lost.

**Cause.** A call that has no answer after a second also asks the next gateway. The copies share the link, so each misses its limit of 15 s and is begun again. It is the mechanism of [bug 122](122-streams-over-slow-links.md), whose fix covers only streams.

**Fix.** None was built. To hold back a hedge while bytes are arriving would let each gateway that drips cost a read 15 s, where it now costs at most 5. The streams' last resort, which gives each gateway the link alone after the timeout, would not fit within a read's deadline. A Go program can keep to one gateway with `Options.Gateways`.

**Tests.** `TestALargeTradeIsReadOverASlowLinkThroughSixGateways` is expected to fail, and printed "was not read in a minute" in 120 runs of 120. `TestALargeTradeIsReadOverASlowLinkThroughOneGateway` is its control.

**Cost.** None.

**Attempts to break it.** There is no fix to break. An independent tester ran both tests 300 times on a busy machine, and each ended as expected every time.
