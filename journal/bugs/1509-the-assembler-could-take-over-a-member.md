# 1509. The assembler of a new ledger could take over any old member

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The assembler put its own key under `bakery` in an unsigned copy of the old roster, and that file's digest into the terms. Every check passed, and it read the next trade to `bakery`.

**Cause.** Only `assemble` verified the old roster. Everybody else trusted the digest in genesis, which `genesis check` merely printed.

**Fix.** `genesis check --terms` fails for terms that have a predecessor unless the caller gives its own old genesis and roster, and those are the ones that the terms name. It also fails if they are given and the terms have none. `genesis check --genesis` and `authority sign` take the same flags. See [What salvage knows](../what-salvage-knows.md).

**Cost.** A founding that follows the guide of 0.4.0 stops at that check, with the flags named.

**Test.** `TestTermsThatFollowALedgerAreHeldAgainstAPartysOwnFiles`, and the drill.
