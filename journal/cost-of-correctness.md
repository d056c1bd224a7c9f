# What the fixes since e4252846 cost

**The problem.** Two of them lie on every trade's path. A dealer [votes only with its column in hand](what-a-node-holds.md), and it [wipes freed memory and its stacks](erasing-memory.md).

**The method.** `peak` with its last phase cut to 25 s, as `sealed-lab run --nodes 64 --no-taps --scale 0.15`. That is 3,000 trades a second on 64 dealers. The commits took turns on a 32-core EPYC VM that ran nothing else. Every run saved all 91,745 trades, with no failed read or violation.

| Pair | Commit | Dealers' CPU a trade, µs | Gateways' | Median, ms | Worst p99, ms | Core-seconds lost to the host |
|---|---|---|---|---|---|---|
| 1 | e4252846 | 5,164 | 564 | 278 | 705 | 5 |
| 1 | 01a0116c | 5,161 | 546 | 313 | 772 | 32 |
| 2 | e4252846 | 5,134 | 551 | 295 | 1,104 | 60 |
| 2 | 01a0116c | 5,414 | 549 | 205 | 478 | 2 |
| 3 | e4252846 | 5,476 | 546 | 184 | 362 | 1 |
| 3 | 01a0116c | 5,787 | 561 | 159 | 272 | 0 |

Dealers took 0, 5 and 6% more CPU, which is about the spread between runs of one commit. The waits follow the host more than the code. The later commit also has [the fixes up to daceb980](refused-work.md), so this does not say what each change costs.
**20,000 trades a second takes many machines, and was not run.** The office's cost is in [proven-tables](proven-tables.md).

## At 0e86aef1

The method is the same. Relaying, the allowance for slow disks and a member's new choice of gateways have joined the path.

| Pair | Commit | Dealers' CPU a trade, µs | Gateways' | Members' | Median, ms | Worst p99, ms | Core-seconds lost to the host |
|---|---|---|---|---|---|---|---|
| 1 | e4252846 | 5,397 | 593 | 2,086 | 307 | 1,162 | 20 |
| 1 | 0e86aef1 | 5,476 | 570 | 1,934 | 224 | 500 | 3 |
| 2 | e4252846 | 5,288 | 549 | 1,882 | 197 | 405 | 1 |
| 2 | 0e86aef1 | 5,316 | 554 | 1,947 | 243 | 645 | 4 |
| 3 | e4252846 | 5,614 | 563 | 1,864 | 181 | 396 | 1 |
| 3 | 0e86aef1 | 5,659 | 565 | 1,856 | 170 | 353 | 1 |

Dealers took 1% more. **This load uses no outbox,** so it leaves out [derived IDs](derived-ids.md#what-it-costs), whose cost grows with history.

## Under overload, at 09f6da91

`tools/collapse.py` played three scenes at once, on the same kind of VM, with the commits in turn. The figures are the worst 10 s as a share of capacity, of which 80% passes, and then the calls of `Tip` in thousands.

| Scene | e4252846 | 09f6da91 |
|---|---|---|
| `twice` | 93, 88, 96%; 40, 41, 40 | 94, 90, 62%; 47, 47, 49 |
| `fivefold` | 81, 83, 91%; 50, 50, 50 | 78, 84, 66%; 70, 70, 66 |
| `cpu` | 54, 56, 36%; 38, 43, 45 | 46, 52, 35%; 80, 79, 64 |

The third pair lost 182 and 473 core-seconds to the host. **The calls show a regression:** since the fix of [317](bugs/317-save-encrypts-to-a-retired-key.md), each retry of a slow `Save` proved the tip again, with no budget. A save now proves it at most once.

After that fix, with two scenes at once:

| Scene | e4252846 | c2340f8d |
|---|---|---|
| `twice` | 93, 98, 93%; 39, 40, 39 | 96, 92, 96%; 39, 38, 39 |
| `fivefold` | 83, 89, 89%; 52, 51, 52 | 86, 91, 92%; 51, 51, 51 |

In `fivefold` members still opened 17% more connections. A build that logged the reason for each dial then played two smaller forms of that scene once each, with four dealers on four busy cores. The load fell behind its schedule in both.

| Clients | Connections, e4252846 | Later | Dials for hedges | For paid detours | For trials | For free detours |
|---|---|---|---|---|---|---|
| 600 | 3,193 | 3,339 | 1,436 | 1,894 | 79 | 12 |
| 3,000 | 12,692 | 13,053 | 7,313 | 5,158 | 885 | 245 |

**The 17% did not show there, only 5 and 3%.** Two kinds of dial are new, and take no token: [trials](leaving-a-gateway.md) and [a starved member's detours](one-detour.md). They were 3 and 8% of all, so they probably make the difference.
Each is paced by time, and is a fallback, which a full gateway declines before the handshake. They stay, since without them a liar can hold a member for good. The worst 10 s had 103 and 82% of capacity, against 116 and 97% in e4252846.

**The whole of `make test-collapse` still fails two scenes of twelve** at c2340f8d, with four at once on another machine: `cpu` at 62%, and `fivefold` at 77%. An earlier run there gave 75 and 78%. e4252846 was not run there, so whether `fivefold` has become worse is open.

## At fd9407da

The first table's run was repeated on a 32-core EPYC, with the commits in turn. Each run saved all 91,745 trades, and none went through an outbox. The host kept the cores waiting for 22 to 237 s in a run, and the waits follow that.

| | e4252846 | fd9407da |
|---|---|---|
| Dealers' CPU for a trade, µs | 5,577, 5,086, 5,415 | 5,042, 5,173, 5,112 |
| Gateways' | 658, 614, 646 | 614, 612, 622 |
| Worst p99, ms | 3,156, 1,970, 890 | 1,442, 1,091, 970 |

So no cost shows through the noise. [Outboxes' trades](undated-ids.md) do have one.

`make test-collapse` passed twelve scenes of thirteen at 41a736d0, in one run. `fivefold` kept 83%. **`cpu` failed, at 74%** ([232](bugs/232-the-start-of-an-overload-of-cpu.md)).

## At 2cf393d5

The first table's run again, on the same kind of VM, with the commits in turn. Each run saved all 91,745 trades, with no failed read or violation, and none went through an outbox. The host kept the cores waiting for 15 s at most.

| | e4252846 | 2cf393d5 |
|---|---|---|
| Dealers' CPU for a trade, µs | 5,577, 5,205, 5,121 | 5,622, 5,252, 5,151 |
| Gateways' | 566, 541, 560 | 575, 550, 552 |
| Median, ms | 213, 183, 237 | 187, 242, 249 |
| Worst p99, ms | 684, 797, 604 | 351, 594, 890 |

Dealers took under 1% more in each pair.

`make test-collapse` passed twelve scenes of thirteen on that code, in one run. `fivefold` kept 86%. **`cpu` failed, at 55%,** with a few small clusters beside its first minute.
