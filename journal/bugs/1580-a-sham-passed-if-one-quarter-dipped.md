# 1580. A sham deal passed if one quarter dipped

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Beside a sham of 1 GWh, a true deal of 10,000 Wh was cut to nothing with exit 0, because one quarter was 1 Wh short.

**Cause.** The guard of [1569](1569-a-sham-deal-cut-a-delivered-one-to-nothing.md) held only for a deal that the meter covered in full.

**Fix.** A share is compared with what the deal would get alone.

**Cost.** A true case of that kind needs `--confirm oversold`.

**Test.** `TestWhatTheReadingsCannotSettleIsNamed`.
