# The scenes with no roster, in version 4

## The problem

Three scenes of [the collapse test](collapse.md) gave 3,000 clients no roster. They saved by address and fetched the roster in the background, and those downloads had once stopped all saving.
In version 4 a client cannot save until it has the roster in force, so the scenes had to change.

## The options

All runs are single ones, on four cores of a machine that others were loading. The script asks for eight, since with fewer the load falls behind its schedule. No limit, rate or timing of a scene was changed.

| Option | Result |
|---|---|
| Clients fetch the roster while they warm | Not run. No download would then fall within the scene, which would test nothing. |
| Clients fetch it at their first trade | Not run. Over 2,500 of them trade, whose rosters of 270 KB and the trades need over 1,100 MB, and the links carry 900 MB in the scene's 45 s. No system could pass. |
| The roster changes at second 10, and **3,000** newcomers with no roster fetch it | Both scenes **failed**: see below. |
| The roster changes at second 10, and **300** newcomers fetch it over and over | Chosen. |

The change makes every trader lack the roster in force at the worst moment, which is what the old scenes stood for. The newcomers supply the whole downloads.

| `dip-no-roster` | d4cfc1f8, the old scene | 3,000 newcomers | 300 newcomers |
|---|---|---|---|
| Calls for the roster | 1,965 | 44,512 | 19,313 |
| New connections | 3,788 | 41,639 | 10,121 |
| Receipts a second during the dip | 522 | 47 | 77 |
| The load's own p99 of lateness | 57 ms | 17 s | 1.9 s |
| Verdict | Passed | Failed | Passed |

## The heir that failed

We guessed that a newcomer for each client would be as much traffic as before. But an old client downloaded over the connection that it had, and a newcomer dials gateways anew.
The scene's gateways have files for about twice the clients in all, so connections were closed and dialled again. Handshakes took 36% of the load's CPU, and it sent its trades 17 s late.
In `twice-no-roster` it was 51 s late, and had 10 s with no receipt.

The chosen heir is weaker than the old scenes in one way: at most 300 whole downloads run at once, where up to 3,000 could.

The first heir asked for twenty times the old scene's calls, and a load that far behind measures the load. So it was replaced, and the product was not changed.
**It is not known how much of that failure is the product's.** A crowd of newcomers as large as the grid deserves a run of its own, with the clients on other machines.

## What a change of roster now costs

Every member is refused once, fetches the change and splits again, all at the same moment. On links with a third of their rate, that stopped nearly all saving until the dip ended.
The backlog was cleared within 10 s of that.

`twice-no-roster` with 300 newcomers had 46% of its capacity in its worst 10 s, against a limit of 80%. Its load was 31 s late on those four cores, so that run is no verdict.
On about ten cores, with the load at most 2 s late at its p99, it had 49% and **failed**: the first 5 s after the change had 322 receipts a second, of a capacity of 1,529. `dip-no-roster` passed there.

## Which part costs what

On quiet cores `twice-no-roster` failed too, with 49%. So its two troubles were played apart. Each row is one run, on 8 cores but where it says 10.

| Build and scene | Receipts a second in seconds 10 to 15 | In the worst 10 s | The capacity that it is held against | The load's p99 of lateness |
|---|---|---|---|---|
| d4cfc1f8, its own `twice-no-roster`, 10 cores | 1,058 | 1,383 | 1,180 | 3 ms |
| d4cfc1f8, `twice`, 10 cores | 1,084 | 1,361 | 1,410 | 0.3 s |
| Version 4, `twice` | 995 | 1,128 | 1,417 | 1.2 s |
| Only the newcomers | 1,126 | 1,180 | 1,540 | 3.2 s |
| Only the newcomers, 10 cores | 1,025 | 1,344 | 1,576 | 49 ms |
| Only the two changes of roster | 468 | 1,091 | 1,371 | 0.7 s |
| Both, 10 cores | 322 | 753 | 1,529 | 2.0 s |
| Both | 301 | 780 | 1,613 | 2.1 s |

- The changes alone refused 3,022 splits as stale, and beside the newcomers 10,822. We take it that the downloads lengthen the queue that the second change then ends, but no trace was taken.
- The old scene had a lower yardstick than it seemed. It measured the capacity while its clients downloaded, which is why it passed with 117%. The heir is stricter in that, but misses the old yardstick too.
- Our first guess was that members' small changes waited behind the newcomers' pieces. They do not: a change of up to 4 KiB is not paced.
- The scene would pass most of the time without the change of roster. A second reader, a model, judged that this would be no heir, since no trader would then lack the roster. So the scene stays, and fails by [bug 834](bugs/834-a-change-of-roster-in-an-overload.md).

## All scenes on version 4

One whole run of `make test-collapse` on 32 cores passed eleven scenes and failed two. Some tests of disks ran beside its first minutes.

| Scene | The worst 10 s, as a share of the capacity | Verdict |
|---|---|---|
| `twice-no-roster` | 55% of 1,549 a second | Failed, by bug 834 |
| `cpu` | 62% of 2,977 a second | Failed, as it did before version 4, by [bug 232](bugs/232-the-start-of-an-overload-of-cpu.md) |
| `fivefold` | 86% of 1,423 a second | Passed |
| `twice` | 93% of 1,396 a second | Passed |
| `stall` | 103% of 1,392 a second | Passed |

## Draining before a change of roster

The authority uploads a roster to every gateway before it posts the decree, so a gateway can know that a change is coming. Three ways to use that were built. **None reached 80%, so none is in the code.**

The runs are of half the scene: two gateways, 1,500 clients that are not aged, 22 s, and a capacity that was measured once as 771 a second. Each figure is one run's worst 10 s. On five crowded cores the load was 1 to 7 s late, and on twenty under 0.4 s.

| Form | On five cores | On twenty | Trades dealt for each receipt |
|---|---|---|---|
| As it is | 72, 75, 69% | 74% | 1.04 |
| If trades queue, cut no batch, and answer the upload once all are ordered | 73% | | 1.03 |
| [The same, whether they queue or not](prototypes/drain-before-a-roster.patch), and for up to 1 s after that | 79% | 79% | 1.01, 1.03 |
| [Keep only a trip and a beat in flight](prototypes/lean-before-a-roster.patch), so that the link never idles | 69% | 77% | 1.04, 1.03 |
| `twice`, with no change and no newcomers | 85% | | 1.01 |

Counts of each half second showed that the links stay full throughout. So the loss is bytes and not waiting: about 1,000 trades are dealt in vain, which is 13 points. The newcomers' downloads were 26 to 69 rosters in a whole run.

The first change comes about 0.4 s into the overload. The gateway has not yet seen a queue then, and its estimate of the path is still that of the link's token bucket. That is probably why the two careful forms gain so little.
The form that always drains does gain five points. But by reading, it would hold every trade for up to a second at each admission in calm, to help only when an admission meets an overload.

A cure must let members split for the coming roster, or let a trade of the last one count. Both change what [a split's roster](order-keys.md) promises.
