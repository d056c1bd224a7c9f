# 1390. Salvage exited 0 without the end of the log if it was given no late receipt

**Status: fixed.**

**Found by.** It was what [1201](1201-salvage-ignored-the-signing-record.md) had left.

**How it showed.** Every folder came from one backup. Salvage printed the trades up to that backup, said on standard error that only a later receipt could show more, and exited 0.

**Cause.** It failed only on a sign that more had been saved, and took the lack of a sign for proof.

**Why the folders cannot settle it.** A ledger that dies at some moment leaves the same bytes, signing records included, as a backup that was taken at that moment. So no rule over the folders can tell the two apart, and the witness must come from outside.

| Option | Verdict |
|---|---|
| Require any receipt | An old one passes, and says nothing of the end. |
| Require the time of the disaster | An idle ledger makes no blocks, so a gap before that time shows nothing. |
| Require a receipt of the last block that has trades (chosen) | If the history goes past all the receipts, they are evidently not the latest. If they go past the history, its end is missing. |

**Fix.** Without such a receipt the run prints its trades and fails as `unconfirmed`, and `--books` leaves no file. A ledger can die before it has sent its last receipts, so the operator can name the end with `--to`, after asking the members.

**What no fix can reach.** The operator may give a false `--to`, or the latest receipt that it gives may fall in the very block at which all the folders were cut.

**Tests.** `TestAnEndThatNoReceiptShowsIsNotWhole`, and the drill. The other tests that expect success now give the last receipt.
