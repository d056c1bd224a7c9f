# 857. `withdraw` refused a key that `submit` took

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, on real processes.

**How it showed.** A key that ended in a carriage return, as one from a file may, saved an order but could not withdraw it.

**Cause.** The command passed the key to the SDK as it was typed.

**Fix.** It withdraws the bare spelling.

**Tests.** `TestTranscripts/order-keys`.
