# 686. A charset was taken for a compression

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A plain body with `Content-Encoding: ISO-8859-1`, `US-ASCII` or `binary` got 400. e4252846 saved it.

**Cause.** [The check](413-an-encoding-refused-a-saved-trade.md) listed what may pass, and knew only UTF-8.

**Fix.** It lists the compressions.

**Cost.** A body in a compression that it does not know is saved as it comes, as e4252846 saved all.

**Test.** `TestOnlyACompressionCountsAsAnEncoding`.
