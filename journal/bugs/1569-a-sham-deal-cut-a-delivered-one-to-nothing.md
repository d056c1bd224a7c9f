# 1569. A sham deal cut a delivered one to nothing

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member sold 10 kWh and fed in 10 kWh. It also sold an accomplice 1 GWh for that quarter, and the true deal was billed for 0 Wh with exit 0.

**Cause.** A shortfall is shared in proportion to the amounts signed, which cost the seller nothing to raise.

**Fix.** A deal that the meter covers by itself, and that its seller's other deals would leave under a hundredth, keeps its amount. The command names it and fails, until the sham is voided or `--confirm oversold` is given. Smaller shams still lower a deal, and [no rule can stop that](../one-meaning.md#the-sham-deal).

**Cost.** A true case of that kind needs the option.

**Test.** `TestWhatTheReadingsCannotSettleIsNamed`.
