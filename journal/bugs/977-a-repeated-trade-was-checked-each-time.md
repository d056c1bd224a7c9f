# 977. An office could have one trade checked again and again

**Status: fixed.**

**Found by.** A tester, a model, who attacked the fix of [975](975-an-office-could-flood-the-gateways.md) with an office that followed a script.

**How it showed.** The office kept sending, as returned, one trade that the member had saved before version 4. The watcher called the gateways 600 times in 5 s, and reported nothing.

**Cause.** A watch dropped a repeat only after it had checked it. Checking such a trade takes a disclosure, and so proofs of the tip. With `ReadExpired` a record that has no proof takes a read.

**Fix.** A connection checks each returned or amended position once. The note is the connection's and not the watch's, so a record that fails its check is still taken from the next office.

**What is left.** An office can still have each trade of that kind checked once on each connection.

**Tests.** `TestAnOfficeCannotHaveAWatchCheckOneTradeAgainAndAgain`. Without the fix, 20 copies cost 42 calls.
