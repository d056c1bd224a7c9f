# 1980. A listing turned to an office that hides its losses

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The first office lacked a whole written-off span. The second, of 0.4.0, had its first trade and lacked the member's deal. `sealed inbox --until` exited with 0 and no deal, where 0.4.1 said `written_off`.

**Cause.** The fix of [1940](1940-a-listing-stayed-with-the-office-that-lacks-a-trade.md) knew that an office of 0.4.0 names no losses, and chose by statements for that reason. It then dropped the first page's losses with that page, and believed the second page.

**Fix.** The first page is kept until the other office's has come. That takes its place only if it names losses, or if the office's statement lacks nothing behind the cursor. If the other office fails, the first page stands too.
Joining both pages' losses was the other way. It would miss a span that only the second office lacks, and would name losses that a newer office has made good.

**Cost.** A listing forgoes the trades of an office of 0.4.0 that has only some of what is written off, and says that it lacks them.

**Test.** `TestAListingTurnsToNoOfficeThatHidesWhatItLacks`.
