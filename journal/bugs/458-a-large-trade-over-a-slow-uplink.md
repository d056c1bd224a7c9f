# 458. A large trade cannot be saved over a very slow link if there are many gateways

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** In simulated time, a trade of 64 KB was not saved in a minute at 112 kbit/s through six gateways, or at 64 through two. It is the half of [155](155-a-large-trade-over-a-slow-link.md) that was left.

**Cause.** Hedges share the link, so each copy misses its 15 s.

**Fix.** In both SDKs an attempt with over 32 KiB has 30 s. In Go that saves the trade at 112 kbit/s through twelve gateways, at 96 through three and at 64 through two. **Slower links still fail.** Fewer copies would cure that, but a member cannot tell a slow link from gateways that hang, and each of those would then hold a large trade for 9 s or more.

**Tests.** `TestALargeTradeIsSavedOverASlowLinkThroughManyGateways`; TypeScript has none. `TestALargeTradeIsSavedOverAVerySlowLinkThroughManyGateways` is expected to fail.
