# 560. A `Save` that waited out an outage sent to a retired key

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** In simulated time, gateways turned a trade away while its counterparty's key was replaced. It was then saved, readable by the old key.

**Cause.** One proof of the roster served a whole call, so that [retries in an overload](317-save-encrypts-to-a-retired-key.md) add no load.

**Fix.** In both SDKs, once a gateway has failed the call promptly, each attempt needs word of the roster from the last second. Otherwise that word lasts a minute.

**Cost.** In an outage, a `Ledger` proves the tip up to once a second, and in TypeScript each running call does. A call that is only slow, or shed, can still send to a key that was retired in that minute.

**Tests.** `TestASaveThatWaitsOutAnOutageSendsNothingToARetiredKey`, `TestTypeScriptSendsNothingToAKeyThatIsRetiredInAnOutage`.
