# 856. A flush dropped an order after a party had replaced its key

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** An order of `sealed submit --ref` waited in the outbox while its counterparty replaced its key. `sealed outbox flush` refused it as `malformed`, and erased it.

**Cause.** The command queued its fixed body as one that depends on the parties' keys.

**Fix.** It queues a request, which serves any keys.

**Tests.** `TestTranscripts/order-keys`.
