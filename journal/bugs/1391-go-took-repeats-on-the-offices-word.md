# 1391. An office could have Go's watch give one deal as live twice

**Status: fixed.**

**Found by.** It was what [1314](1314-an-office-could-pass-a-repeat-off-as-live.md) had left.

**How it showed.** A scripted office sent a second acceptance of one offer with `Repeats` at zero, and the watch gave two live deals. The command and the agent use that watch.
TypeScript's fix had a gap too: it passed any record that the office flagged as returned, even one ahead of the cursor.

**Cause.** `Repeats` rested on the office's word alone.

**Fix.** A watch or an inbox remembers each deal that it has given, until a later deal's block is past its expiry, and marks any acceptance at a later position, returned or not. That takes 48 bytes and a map's overhead for each deal whose offer is still open.

**What stays the office's word.** A new watch knows nothing of the deals before its cursor. To know them, the cursor would have to hold every deal whose offer has not expired, with no bound on its size.
That would gain a controller nothing, because trades come at least once, and so it must keep its deliveries by the deal's ID in any case. The same goes for a returned trade, which is documented as a possible repeat.

**Tests.** `TestAWatchCountsADealOnceThoughTheOfficeHidesTheRepeat`, `TestADealIsRememberedUntilALaterBlockIsPastItsExpiry`, and a case in TypeScript's `watch.test.ts`.
