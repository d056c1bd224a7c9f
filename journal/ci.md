# Scheduling the tests

**The problem.** The suite took 1,821 s at 8315baf, and nothing said where the time went. Its stages ran in series, and most left cores idle. Every test, seed and limit had to stay.

`tools/timed` now records the clock and the CPU of each target. Tests fall into two kinds. Those in simulated time cannot be late, so they can run at the lowest priority beside anything. Those in real time fail when crowded: at a load of about 200, `lab/theft` and a test of the gateway did.

| Stage, on 32 cores with a warm build cache | Seconds | CPU-seconds |
|---|---|---|
| Lint, and compile every raced test | 44 | 648 |
| The workloads, with all simulated tests behind them and their files in memory | 427 | 9,382 |
| Planted bugs, with the small targets beside them | 241 | 2,580 |
| The commands, beside the store's sweeps | 479 | 4,106 |
| The other packages | 160 | 2,012 |

Putting the simulated tests behind the workloads hides about 3,300 CPU-seconds. One queue for everything was rejected, because of those failures in real time.

**A wrong guess** was that the commands would set the fourth stage's length. They took 224 s. The store's short sweeps took 406 s under the race detector, on about four cores, and left the machine 90% idle. So the last two stages became one, in which the commands and then the other packages run beside the store, and its unraced sweeps moved to the third.

The aim of 15 minutes is missed. The workloads, the planted bugs and the raced store take 18 between them, and each mostly waits.

## What each target covers

| Target | What it does |
|---|---|
| `lint` | gofmt, vet and staticcheck, also of the tools and the promise check. |
| `test-go` | Every package but `lab/rot` under the race detector. This includes the commands' transcripts, the guides, every fault and liar against 4 dealers, stolen and lost node keys (`lab/theft`, where `-rounds 100` is the full size), 4,600 seeds of certifying, the corpus of each fuzz target, and the documents' links. |
| `test-seeds` | Seeded simulations of the handover (about 3,000 on 32 cores, and fewer on fewer), of a thief who copies nodes (about 1,900) and of catch-up (about 4,000). A failure names its seed, which repeats it. |
| `test-search` | [The seeded search](../docs/search.md) on 64 fixed seeds, and 16 more with bursts of trades: whole clusters in simulated time, under liars and faults that each seed draws. |
| `test-storms` | The search's [storms](../docs/search.md#storms) on 24 fixed seeds: liars that sign whatever they can, beside kills and losses of power at any write or message, and disks that are wiped, damaged, full or old. No run repeats exactly, so it asserts only what must hold in every schedule, and that half of the trials pass every check. It prints any other broken promise. |
| `test-simulated` | The other tests of whole clusters in simulated time, such as those of [stalling liars](stalls.md). Under the race detector [they would have only one thread](../internal/base/testkit/bubble/bubble.go), so they carry the build tag `!race`, by which this target finds them. |
| `test-workloads` | `slow_dealer`, `complaint_storm`, `handover`, `siege` and `blackout`, on 64 dealers and 64 standbys at 200 trades a second, with [`--safety-only`](../docs/lab.md). Each cluster gets 16 cores and 30 GiB. A smaller machine skips them, and prints `NOT RUN`. |
| `test-disks` | Damages the files of real clusters. One test flips a bit in every file that a node keeps, on one node and on all, and fails on a kind of file that it does not know. |
| `test-planted` | Builds the system with one bug at a time, which the lab must catch. It also plays the moving attacker against 7 seats, with the ratchet and without. |
| `test-arithmetic` | The hand-written arithmetic against outside references, once each with AVX-512 IFMA, AVX2, pure Go and 386. A path that the machine cannot run is skipped, and prints `NOT RUN`. |
| `test-promises` | A few scenes of [the promise check](../docs/testing.md#the-promise-check), at 7 dealers. A machine without root or nftables skips it, and prints `NOT RUN`. |
| `test-typescript`, `test-console` | The TypeScript client against Go, and the console's page in a browser. |
| `test-dist` | A [release](../docs/install.md) for this machine's architecture, and `go install` in a clone, each save and read a trade. Another module builds on the SDK, and the Python example's types are checked. |
| `test-alerts` | Has Prometheus's `promtool` fire each alert rule, and hold it quiet in the healthy case that looks most like its fault. |
| `test-collapse-short` | Three scenes of `test-collapse`. |

These targets are run by hand.

| Target | What it does |
|---|---|
| `test-collapse` | Twelve scenes in which real clients overload narrow gateways, or meet slow and dead ones. Saving must stay at 80% of capacity, and recover within 10 s. `SCENE` chooses some. The scene `cpu` [often fails](../docs/known-issues.md). Run it after changing anything that resends or limits. |
| `promise-check` | All of [the promise check](../docs/testing.md#the-promise-check), at 16 dealers and on a new seed. |
| `test-disks-matrix` | Flips a bit in each kind of file by itself: on one node and on all, while stopped, crashed in the middle of a vote, and running under load. |
| `test-arithmetic-planted` | Plants one bug at a time in the arithmetic, which its tests must catch. Run it after changing either. |
| `test-ordering` | [Ordering's](../docs/spec/ordering.md#liveness) state machines in a simulator that repeats exactly, at 64 seats, beside liars that read their timers for a whole epoch. It runs 10,000 seeds of twins, forgeries, partitions, losses of power and old or lost records. It blacks out whole clusters at every write of a founding and of a handover. It then takes out one rule at a time, which the tests must notice. `test-go` runs the same scenarios on fewer seats. |
| `test-ibft-model` | Spin searches every state of one height at four seats, with losses of power, old copies and the upgrade from CometBFT. It must find a fault with each of 11 rules taken out. `TestTheModelIsInStepWithTheCode` fails when the voting rules change without the model. |
| `test-old-build` | The build 8315baf runs a cluster, which is killed amid trades and a handover, and upgraded. Every receipt must hold, and the old build must then exit and change nothing. A dealer also loses power at every write of its upgrade. It needs the repository's history. |
| `test-keys-planted` | Takes one rule of [node keys](../docs/spec/keys.md) at a time out of the code, which named tests must catch. Run it after changing either. |
| `test-typescript-every-byte` | Changes each byte of a committee and its proof, which the TypeScript client must refuse. `test-typescript` tries every 29th. Run it after changing that verifier. |
| `test-overloads` | Thousands of real clients in simulated time, beside late blocks, trades in doubt and a burst of bad shares. `make test` has a small form of each. Run it after changing what a gateway admits. |
| `test-age` | Starts a real cluster on a ledger of 3,000 epochs, trades on it, and has a node with an empty disk and an audit check all of it. It takes about a minute. |
| `test-mob` | Sets liars against real processes: dealers who forward their addresses, and 536 standbys who try to fill a dealer's memory or to hang its fetcher. It takes about a quarter of an hour and several gigabytes. |
| `test-one-machine` | Plays the smallest run of [the earlier checks](earlier-checks.md#method), `erasure` at 16 dealers, and has the lab and the cross-check judge it. It needs root, Python 3, nftables and loop devices, and takes about three minutes on eight cores. Run it after changing a command or a node's files. |
| `test-flat` | Runs 1,000 real handovers, and fails if memory, open files, a restart's reading or a member's checkpoint [grow](../docs/performance.md#age). It takes about 15 minutes. |
| `search`, `test-search-planted` | The search on new seeds, for as long as `FOR` says; and the proof that it finds a fork, a lost trade and three halts when they are planted, and that storms find bugs 4, 5 and 6 when their fixes are taken out. One of the halts was [not found](search.md#the-planted-bugs-after-the-numbered-fixes) in the last runs. |
| `storms`, `storms-overlaid` | Storms on new seeds with every check, for as long as `FOR` says. The second adds slow disks and wrong clocks, for which it builds the test program with a changed copy of Go's runtime. |
| `fuzz` | Searches at random with each fuzz target, for `FUZZTIME`. |
| `show` | The claims about cost and survival that take a whole machine. |

`make test` runs in four stages, and ends by printing each target's time. The workloads
need the disk to themselves.

## The short form of the promise check

`winner-cut-off` is the scene that showed [bug 111](bugs/111-slow-to-resume-after-a-missed-draw.md), and `few-returned`
showed [bug 89](bugs/89-dealers-that-were-away.md). A broken promise is a new bug: keep the record and the logs, whose
folder is printed last.

The short form cuts off a third of the dealers during a handover, kills gateways, and kills everything while a third
lose their disks. It applies the same rules, at 50 trades a second. It leaves out the scenes that allow only 10 s, which
a busy machine could miss, and those that leave under a quorum to read from, where open bugs show by chance.

Both forms need Linux, `unshare`, `ip`, `nft`, and root or `sudo` with no password. They change only a network namespace
of their own. `.ci/run` installs those programs and sets `SEALED_PROMISE_CHECK=required`, so there the short form cannot
be skipped.

## The commands' tests

`TestStatusDoesNotSayYesThroughAPartition` has timed out in two whole runs. In the second, `sealed status` heard no node before the partition began, and the commands' tests took half as much CPU again as usual.
The cause was [measured later](unsteady-tests.md): its nodes live in the test's own process, beside a dozen other clusters. It now runs alone, and on 32 cores the commands' packages take turns. No limit or assertion changed. Nobody else has checked this change.

## The store's tests run on beside the other packages

The store's raced tests took 667 s in one whole run and 971 s in a later one, with no change to that package. In the second, the next stage waited for about five minutes while they used a few cores, and the run passed 40 minutes.
The other packages now start as soon as the commands' tests end. No test changed.

## Why the store's tests were slow, and one idle lane

**The problem.** At 4e191c5d the suite took 38 minutes: 211 s to compile and lint, 489 for the workloads, 164 for `siege`, 1,201 for the clusters and packages, and 195 for the faults.
The store's raced tests had taken from 667 to 1,079 s, on about four cores of 32, and nobody knew why they did not use more.

**The cause.** In a profile of three of them, 48% of the CPU was in `debug.Stack`. Under the race detector Pebble formats a stack trace for every look-up in a table, which it prints only if the iterator leaks.
Go prints each piece of a trace under one lock for the whole process, and that lock was 12% of the profile even on four cores. We infer that more cores only made a longer queue.
The node's raced tests spend 1.5% there, so they gain nothing from a cure.

| Option | Result |
|---|---|
| One process for each test | Not built. It removes the queue, and keeps the work. |
| An overlay for that line of Pebble | Not tried. Go takes no overlay within the module cache. |
| **An overlay in which `debug.Stack` returns nothing, for that one test program** | Chosen. All 118 tests took 164 s and 457 CPU-seconds, on four cores. Its build takes 48 CPU-seconds more. A leak still fails, without saying where it began. |

| Test, raced, one run each on four busy cores | Before, with a profile | After |
|---|---|---|
| `TestTheStoreAgreesWithPlainMaps` | 63 s | 8 s |
| `TestTheCheckerFindsDamageToEveryRecord` | 70 s | 21 s |

**That alone shortens nothing.** The stage took longer than the store did, so the three parts beside it set its length. The first two stages were taken to be short of CPU, while the third mostly waits.
So the linter, the seeds and the simulated tests now form one lane of idle priority, which runs from the start until the clusters of real processes have ended. The store's sweeps left the queue of those clusters.

No test in real time has more neighbours of its own priority than before. The raced commands and packages, which have failed when crowded, now have none. The search is not in the idle lane, since it gives up on a trial that is starved for a minute.
We expect five to seven minutes less. **That is arithmetic on the stages' old times,** since no whole machine was free for a run when the change was made.
