# 560. A `Save` that waited out an outage sent to a retired key

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** In simulated time, gateways turned a trade away while its counterparty's key was replaced. It was then saved, readable by the old key.

**Cause.** One proof of the roster served a whole call, so that [retries in an overload](317-save-encrypts-to-a-retired-key.md) add no load.

**First fix.** In both SDKs, once a gateway has failed the call promptly, each attempt needs word of the roster from the last second. Otherwise that word lasts a minute.

**Cost.** In an outage, a `Ledger` proves the tip up to once a second, and in TypeScript each running call does.

**What that left.** A call that is only slow, or shed, can still send to a key that was retired in that minute. So can one whose gateway's machine drops packets, which looks the same. Another independent tester, a model, showed that on real processes, 20 s after the retirement. The trade binds nobody, but the old key reads it.

**Tried.** Counting a timeout as an outage is one line, and makes the test below pass. It was not kept, since every timed-out retry of an overload would then prove the tip, which is the load that 317 removed. It was not measured in an overload.

**Fix.** This was the second bug of the proof before a save, so the model changed. From version 4 [a split names its roster](../order-keys.md), and the ledger counts it only under that one, however long it was held. The proofs, and their timers, are gone.

**Tests.** `TestASaveThatWaitsOutAnOutageSendsNothingToARetiredKey`, `TestASaveThatWaitsOutASilenceSendsNothingToARetiredKey` and `TestAKeyHasOneTrade`.
