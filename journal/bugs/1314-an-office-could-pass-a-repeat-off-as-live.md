# 1314. An office could have a TypeScript watch give one deal as live twice

**Status: fixed.**

**Found by.** An independent tester, a model, with an office that follows a script.

**How it showed.** A taker accepted one offer twice, and the office sent the second trade with `repeats` at zero. Both items were `live`, under different IDs, so the README's controller would have delivered twice. No bill was wrong.

**Cause.** `live` rested on the office's word alone, even for a deal that the same watch had just given.

**Fix.** A watch remembers each deal that it has given, until a later deal's block is past its expiry, and marks any other acceptance as a repeat.

**What is left.** A new watch knows nothing of the deals before its cursor. Go's watch got the same fix as [1391](1391-go-took-repeats-on-the-offices-word.md). So a controller should keep its deliveries by the deal's ID, as [the guide](../../docs/billing.md#hear-of-deals) says.

**Test.** `TestTypeScriptCountsADealOnceThoughTheOfficeHidesTheRepeat`.
