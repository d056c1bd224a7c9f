# Should a standby give way to the dealers on its machine?

## The problem

On the grid a dealer shares four cores with eight standbys, for which no receipt waits. In `dead_third` the slowest dealer that we looked at got 0.85 of a core, and its machine's standbys took 0.48.

## What was tried

In [this patch](prototypes/standby-priority.patch), on c647f60, a node runs at nice 10 unless it deals or is drawn to. It does so only if it may return to nice 0, and only with `SEALED_YIELD` set.
Linux may share the CPU among sessions before threads, so a process that leads a session also sets that session's niceness.

**On the grid it showed no gain.** [The twelfth cluster](grid.md#the-twelfth-cluster) has the runs. We had guessed that the standbys of a starved machine would fall behind, and leave their share to its dealers.
They kept up, in the moments when those dealers waited for other machines. Most of their cost is also the tunnel's, which has no priority.

**On one machine it shortened handovers.** These are three alternating pairs of `two_handovers` with `--scale 0.02 --nodes 128 --real-clients --no-taps`, on an idle EPYC of 32 cores without IFMA. Every trade was saved.

| Pair | Worst p99, ms: without | With | Pauses, ms: without | With |
|---|---|---|---|---|
| 1, on a busy host | 2,370 | 1,414 | 442, 501 | 226, 164 |
| 2 | 1,088 | 943 | 244, 250 | 143, 160 |
| 3 | 1,167 | 886 | 212, 210 | 147, 167 |

## Why it is not in

It has not run under faults. A standby learns that it was drawn only by following the ledger, so one that other programs starve would hold up its seat. A wiped standby would also return more slowly, and the promise check leaves that little slack.
It is worth taking if the whole promise check holds with it. The systemd unit would then need `LimitNICE=+0`, and a build with cgo another way to reach every thread.
