# 309. A carriage return, quotes or gzip made a wrong trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A list of orders that was saved again with CRLF was traded again. So was an order under a quoted key. A compressed sale was saved as junk.

**Cause.** All were taken byte for byte.

**Fix.** `--ref` refuses a new reference with invisible characters. The agent drops a key's quotes, and refuses a `Content-Encoding`. References that were used so before still give their receipts.

**Cost.** None.

**Tests.** `TestAnAgentReadsARequestAsItsCallerMeantIt`, and the transcript `restored-member.txt`.
