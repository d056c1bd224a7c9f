# 1529. `settle --to` gave no trade beside few dealers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With f + 1 dealers left, plain `settle` printed every trade. With `--to` it printed none, if the timeout was 10 s or one gateway said `overloaded`.

**Cause.** A range first asks for the ledger's end, only to fail early. It went on after no other failure than `unconfirmed`, a code that a short timeout or one gateway can change.

**Fix.** Only a proven end stops the range. The question gets 10 s at most, or a quarter of the caller's time.

**Cost.** With no gateway up, the error comes up to 10 s later. If the end is slow to prove, a range past it gives its trades before its error.

**Test.** `TestARangeIsSettledWhateverExcuseComesForTheLedgersEnd`.
