# 454. An inbox's cursor skipped a deal that returned

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member polled while one of its deals was written off. The deal returned and was billed, and no later poll told of it.

**Cause.** The deal's position lay behind the cursor.

**Fix.** Each answer names the member's trades that returned behind its cursor: `inbox` on standard error, the agent in `returned`, and Go by `OnGap`. They are not listed as items, since each poll from that cursor would then deliver them again.

**Tests.** `TestAnInboxNamesWhatHasReturnedBehindItsCursor`.
