# 852. An acceptance bound after its key was withdrawn

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** `sealed deal accept --ref buy-18` timed out. `sealed withdraw --ref buy-18` then said that the key would never have a trade that binds, and the next flush saved the deal.

**Cause.** As for [851](851-one-key-accepted-two-offers.md), the acceptance waited under another key than its caller's.

**Fix.** That of 851.

**Tests.** `TestAWithdrawnAcceptanceNeverBinds`.
