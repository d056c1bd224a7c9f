# 1646. Quotes around a key with a backslash made a second order

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An order under `PLANT\order-17` was repeated with quotes around the key, and was saved again.

**Cause.** The text between the quotes is not a valid string, so the quotes stayed, as part of another key.

**Fix.** A key that is still in quotes gets no new trade, and is refused as `malformed`. Taking the quotes off would have saved again the orders that 0.4.0 has saved with them.

**Cost.** None.

**Test.** `TestAKeyInQuotesThatDoNotComeOffMakesNoSecondOrder`.
