# 1614. After many lost spans, no corrections could be had

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Every other volume of a range was lost, so the office lacked 1,950 spans. Naming them in two closings took 44 KB, and the office called the request malformed.

**Cause.** A request had 32 KiB, whoever sent it. The next bounds were 128 KiB for one argument of a command, and 1 MiB for a summary.

**Fix.** A long request is read once its key is admitted, and may be as long as the ledger's write-offs can make two closings. `--without @FILE` takes the positions from a file, and a summary may hold three such sets.

**Cost.** One set is still bounded, at 4 MiB, which is over 190,000 separate spans. A longer request gets `too_large`.

**Test.** `TestAClosingMayNameAsManySpansAsAreWrittenOff`.
