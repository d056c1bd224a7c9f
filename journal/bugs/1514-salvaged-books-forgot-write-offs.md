# 1514. Salvaged books forgot which trades were written off

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A month was closed without a trade that later returned. The salvaged books refused that closing, and gave 1,230 Wh where 1,030 were billed for its position alone, which an office refuses.

**Cause.** An office's client asks the ledger for the write-offs, and the books were asked with none.

**Fix.** Salvage records them in the table `salvage`, with a checksum, and `ClosedBooks.Ask` gives them to the same `CheckLosses` that the client calls.

**Cost.** Books of 0.4.0 have no such table. They cannot notice a closing that leaves out its `--without`. Repeating one on its own word was a mistake ([1526](1526-old-books-dropped-any-trade-that-was-named.md)).

**Test.** `TestSalvagedBooksRefuseWhatAnOfficeRefuses`.
