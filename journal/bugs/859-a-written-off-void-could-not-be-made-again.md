# 859. A void that was written off could never be made again

**Status: fixed.**

**Found by.** An [independent tester](../testing-order-keys.md), a model, in a simulated cluster.

**How it showed.** Once a void's trade was written off, every further void of that deal failed with `written_off`, so the office could not end the deal.

**Cause.** A void's key follows from the deal, and a new one was derived only after `ended`.

**Fix.** A new key is also derived after `written_off`, since a second void does no harm.

**Tests.** `TestAVoidThatIsWrittenOffIsSavedAgain`.
