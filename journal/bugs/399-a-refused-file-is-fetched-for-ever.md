# 399. A file that its archive refused was rebuilt again and again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Beside a read-only archive, about 790 columns were rebuilt and thrown away every 20 s at e4252846. A pause that doubles up to one wait left 65.

**Cause.** Each attempt at a put fetched the file anew.

**Fix.** The node keeps one refused file for each archive, and offers that. It fetches another only when the refusals have doubled, and at least every 16. A first version held to one file for 32 offers, and a tester's script showed that one refused name then stalled a whole refill.

**Tests.** `TestAFileThatAnArchiveRefusesIsNotFetchedAgainAndAgain`, `TestOneNameThatIsRefusedHoldsUpNoOtherFile`.

**Cost.** One file stays in memory meanwhile.
