# 1600. A retired key was told the price, amount and counterparty of later deals

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A stolen key asked for its items up to a position that lay ahead, with a wait of a minute. The authority replaced the key. The call was then answered with a deal that the new key made 15 s later.

**Cause.** The office checked a caller's key once, and then waited up to ten minutes for its books. All six calls shared that. Its HTTP server also had no deadline for writing, so a caller that read nothing kept its call for ever.

**Fix.** An `admission` is good only up to the tip that made it. If the call's position lies past that tip, the office proves the tip again after the wait. Before each item and the end it also holds the key against the latest tip that it has, which asks nobody. Grants are checked after the last wait. Each write has two minutes. Watches already ended before any trade after a retirement.

**Cost.** An honest client proves its position before it calls, so the office's own tip covers it, and nothing more is asked. A caller that leaves an answer unread for two minutes must ask again.

**Test.** `TestACallThatWaitsTellsARetiredKeyOfNoLaterTrade`.
