# 399. A file that its archive refused was rebuilt again and again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Beside a read-only archive, about 790 columns were rebuilt and thrown away every 20 s at e4252846. A pause that doubles up to one wait left 65.

**Cause.** Each attempt at a put fetched the file anew.

**Fix.** The node keeps one refused file for each archive, and offers that. Whenever the refusals have doubled it puts one byte under another name, and fetches another file only if that is taken.

A first version held to one file for 32 offers, so one refused name stalled a whole refill. The second fetched another at each doubling, which took 4 to 6 searches, and its commit raised the test's limit from 2 to 10 without saying so. A tester, a model, rejected that. The limit is 2 again.

**Tests.** `TestAFileThatAnArchiveRefusesIsNotFetchedAgainAndAgain`, `TestAFileThatIsRefusedAfterARestartIsFetchedOnce`, `TestOneNameThatIsRefusedHoldsUpNoOtherFile`.

**Cost.** One file stays in memory meanwhile. An archive that refuses only some files gains a few versions of one byte.
