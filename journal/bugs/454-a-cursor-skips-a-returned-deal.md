# 454. An inbox's cursor skipped a deal that returned

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member polled while one of its deals was written off. The deal returned and was billed, and no later poll told of it.

**Cause.** The deal's position lay behind the cursor.

**Fix.** Each answer names the member's trades that returned behind its cursor: `inbox` on standard error, the agent in `returned`, and Go by `OnGap`. They are not listed as items, since each poll from that cursor would then deliver them again.

A second tester started the office on an empty database, which has no record of returns. So for a cursor from before its start, an office names all of the member's trades that the ledger has written off.

**Cost.** After a restart a member may be told of a trade that it has had. It must go by position.

**Tests.** `TestAnInboxNamesWhatHasReturnedBehindItsCursor`.
