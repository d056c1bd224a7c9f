# 53. A liar's proposal took the next honest turn too

**Status: fixed.**

**Found by.** An independent review of ordering, at 1724c7b.

**How it showed.** Just before its deadline a liar proposed one batch under 256 different sets of acks. Checking them cost every dealer 0.17 to 0.35 s of CPU, where a turn has 0.22 s, so the next honest proposer missed its turn.

**Cause.** `term.Check` verified the certificates without looking at its context, and the driver waits for that call before it composes or checks the next block.

**Fix.** The check looks at its context before each certificate.

**Tests.** `TestACheckEndsWhenItsRoundDoes`. Without the fix it printed `a check that was ended went on to verify 256 certificates`.

**Cost.** None.

**Attempts to break it.** An independent review found the same delay in a block's notes. While the dealers re-share, a liar proposed 256 copies of its own re-sharing, which fails only the last check. At 64 seats one copy took 0.3 ms to refuse and the block 0.2 s, on a busy machine, in a call that cannot be ended. The check now stops at the first note that is refused. Without that, `TestACheckEndsAtTheFirstBadNote` printed `one bad note costs 56 allocations, and a block full of them 13860`. A second review saw the test fail with the mend taken out, and pass 10 runs under the race detector. By reading, the mend changes no verdict: a block with a note that is left out was refused before too, and a proposer still skips such notes.
