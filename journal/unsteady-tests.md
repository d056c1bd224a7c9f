# Tests that failed now and then

**The problem.** Five tests failed in whole runs of CI, and passed when they were run again. Two lines of work were [lost to them](refused-work.md). Each was now made to fail on purpose, on six cores of a shared 32-core EPYC.

| Test | What made it fail | Cause | After the change |
|---|---|---|---|
| `TestLookup` | An epoch that takes 40 ms to open: 20 of 20 | The system's: [bug 263](bugs/263-a-new-gateway-served-a-closed-epoch.md) | 40 of 40 in that order. 200 of 200 on two cores beside four busy loops |
| `TestACallKeepsItsDeadlineBehindACrowdThatHasTime` | Crowded cores under the race detector: 11 of 20 | The test's: [it counted time without a processor](bugs/158-calls-outlive-their-deadline.md) | 40 of 40, raced, on two cores beside four busy loops |
| `TestStatusDoesNotSayYesThroughAPartition` | Its cause was measured, but its message was not seen again | The test's: its nodes shared a process with a dozen other tests | 20 of 20, raced, five at once on two cores beside two busy loops |
| `TestFaults` | Four cores beside four busy loops | The test's: ten raced clusters at once on any machine | 33 cases of 33, which is under two whole runs |
| `TestWorkloads/siege` | A disk that stalls | The system's: [bug 258](bugs/258-the-window-closes-on-fixed-costs.md) | **Not cured** |

## The test of `status`

In CI, `sealed status` heard no node, just after a trade was saved. It gives a node 3 s. The test's nodes run in the test's own process, because it cuts their sockets.
A goroutine that slept for a millisecond at a time measured for how long that process stood still, on two cores beside two busy loops, with `GOMAXPROCS` at 32.

| | Longest standstill |
|---|---|
| In parallel with the package's other tests, three runs | 17, 18 and 10 s. None of the three had ended after 80 s |
| Alone in its process, five processes at once | 0.25 s |

So `status` told the truth, and the test stays out of the parallel ones. We suppose that the collector stops the world while another test's thread is in a fork, but did not trace that.
**A wrong guess** was that any busy CPU would do. Alone in its process it passed six runs of six beside 24 busy loops on two cores.

## `TestFaults`

Its recorded failure came in a run whose machine lost two minutes, and its output is gone. No test with a limit of 30 s in real time can outlast that, and we did not play it.
What we could show is that it starves itself. With ten clusters on four cores the first cases saved 13, 17 and 31 of 272 trades. It now runs one cluster for three cores, which is ten on 32 as before. The two packages of commands also take turns.

## `siege`

The run had 16 dealers and 32 nodes, with one liar, two dead and two slow, at the test's 200 trades a second. Its files were on an ext4 image inside another, which was frozen for 0.25 to 0.75 s at a time with 20 ms between. So only real writes waited.

| | Saved of 23,105 | Median wait | The handover took | Refusals, `overloaded` and `unavailable` |
|---|---|---|---|---|
| As it is | 17,803 | 13 s | 70 s | 17,737 and 2,585 |
| A window of at least 2,048 places, and 8 s in the queue | 17,039 | 37 s | 87 s | 33,559 and 33,808 |

These are one run each. Neither lost a trade. The first also broke the lab's P8, since strangers got `unconfirmed` while the disk still stalled. In the second the stalls ended before the checks.

The second row was meant as a bound on what any better window could gain, and **it gains nothing.** So we dropped two designs unbuilt: taking the delay that is met at the least window for a fixed cost, and having dealers report their syncs.
A block took a second, and the growth of `unavailable` suggests that calls then outlast the SDK's 15 s. A cure must shorten a trade's chain of syncs, or let a call that is in a batch wait longer.

That conclusion was wrong, and [the second design was built later](slow-disks.md). It helps, and does not cure `siege`.

In CI, `siege` now has the disk and the cores to itself, in a stage of its own. Its limits, rate and seed are unchanged, and its files are on the disk. That costs about three minutes.

## A look-up in a starved test

`TestAFalsePastCommitteeDoesNotShutOutTrueReceipts` failed once under the race detector, beside an overload on the same four cores. Its look-up gave `too few dealers answered`. That has 2 s of real time, and the test took 6.3 s, so we suppose that it ran out. That is not proven, and the test is unchanged.

## A second opinion

A model that made none of these changes found three of them as strict as before. It objected to two.

- `siege` no longer meets another cluster's syncs, although the system is not cured. So the failing case is now `make test-stalling-disk`, with every check, which saved 19,357 at 564adfdb. CI does not run it. Its P8 failure is not traced.
- The deadline's test let four crowds of nine be 300 splits late, which was 550 to 840 ms, where its ancestor allowed one crowd 250 ms. Now eight of nine must be within 100. In 20 raced runs on busy cores the worst of 180 crowds came to 60.

## A transcript that a fix made impossible

`controller` started its controller after the quorum was lost, and waited with no limit for its trade to reach a gateway. A new process now [checks its outbox](bugs/316-a-disk-image-doubles-a-debt.md) first, which needs a quorum, so the transcript hung in two runs of two.
Sending unchecked would double a trade after a disk image. So the controller now starts and checks before the crash, and sends after it. The assertions are unchanged.

## A look-up that ran out of time

`TestAFalsePastCommitteeDoesNotShutOutTrueReceipts` failed once, raced, on starved cores. A gateway gives a look-up 2 s, and this one must check a chain of seals.
With 24 runs at once on one core the look-up took up to 1.8 s. With 50, six runs failed with that very message, each after more than 2 s. So the gateway answered rightly. The test is unchanged, and still depends on real time.

## A race at a gateway's stop

That was a fault of the system, [bug 720](bugs/720-a-read-raced-the-gateways-stop.md).

## Members without a roster

`make test-one-machine` failed at 2d249525: its own members saved nothing in 1,400 tries each. Since the lab gives each member its own roster file, the profile that the harness copies names one that the harness did not copy.
The command said so, but the harness kept no error. It now hands the roster out, with every limit unchanged, and the next run passed.

## A restart before the old process had gone

A script that kills two dealers and starts them beside a silent mount failed once at 2cf393d5, and passed twelve more runs. Beside four writers that kept the disk busy it failed three of twelve, and each log said `address already in use`.
The script takes a process for dead once its command line is empty. Its sockets outlast that, we suppose while a thread waits in a sync. The node's refusal is right, and the script is unchanged.

## The node's tests starved one another

Six tests of `internal/node` failed together in a whole run at e97ddd97. Five ran out of their 90 s, and one found secrets after 5 s. Clusters that share nothing but the process stood still for about ten seconds at a time, and woke in the same instant.

The package does most of that to itself. Each row is one raced run of it alone, on 32 idle cores.

| Clusters at once | The package | Its longest test | CPU in the kernel | The longest collection |
|---|---|---|---|---|
| 32, the default | 165 s | 85 s | 1,005 s | 1.8 s |
| 11 | 127 s | 21 s | 266 s | 0.2 s |

So it had 5 s to spare with no neighbours, and it ran beside five other packages. Our first guess was that every erasure waits for a collection of the shared heap, but no collection was long enough. We now suppose that the threads contend for the process's one address space in the kernel. No profile was taken.

`test-go-node` now runs the package by itself, with one cluster for three cores. No test and no limit was changed.

## A stranger at a gateway that had only just started

`TestTheRosterOnlyMovesForward` failed in a whole run at b63f25ea. It wanted `unknown_member` for a stranger, and was told that the gateway had not caught up.
The gateway was right. It shows its first block a moment before it knows that the block is recent, and since c3343112 it calls nobody unknown until then. The tests' rig waited only for the block.

Repeating did not find it: 1,800 runs on six busy cores all passed. So we widened the moment, with an overlay that made the gateway note 150 ms late that it had caught up. Six tests then failed at once, all with that message.
The rig now waits until the gateway has caught up, and with the same overlay the whole package passes. The test of [bug 263](bugs/263-a-new-gateway-served-a-closed-epoch.md) needs the first moment, so it does not wait.
No test had checked the answer of that moment on purpose, and `TestAGatewayClaimsNothingBeforeAQuorumVouchesForItsTip` now does. Tests with real processes wait for `ready`, which includes having caught up.

## A name that was looked up from simulated time

A loop of the gateway's tests died with `send on synctest channel from outside bubble`, in Go's resolver. A test's roster listed another gateway at `g:1`, and the gateway under test dialled that with real sockets when it lacked a roster.
The resolver makes a channel at its first use. That then belongs to one simulation, and the next look-up from anywhere else is fatal. Five rounds of the tests of rosters were enough to see it again.
The rig's gateways now dial nothing unless the test gives them sockets. `GODEBUG=netdns=2` prints each look-up, and those tests make none any more.

## Pauses at random

**The problem.** The rule had been to repeat each new test twenty times on busy cores. The test of the stranger, above, shows that this is too weak: its bad moment lasts microseconds, and a thread is seldom preempted just there.

| How that test was run, before its fix | Failures |
|---|---|
| As it is, twelve processes on six cores, each with `GOMAXPROCS` at 32 | 0 of 1,800 |
| With a delay of 150 ms put by hand at the suspected place | Every run, but one must know the place |
| With pauses at random at 3,049 places | 6 of 60 |

`tools/jitter` puts a pause before each lock, store, send, close and log line, and at the start of each goroutine. The pause stops the thread and does not sleep by Go's clock, so it also works in simulated time and under a mutex.
Each place pauses at most twice a second. We did not try a fixed chance for each passage, since that would spend all the time in hot loops.
`make test` does not use it, because its failures come by chance too, and they are for a developer to trace.

With the rig mended, the pauses found no second test that depends on lucky timing. The packages of the SDK, the gateway, the node, the office and the commands each had between one and fifty runs. So many runs find a test that fails one time in ten only in the quicker packages.
The stored ledgers also open with the programs' clock 40 days ahead, so none of their tests waits to expire within that time.

## A full disk that was given room back

`TestHandoversDoNotUseUpTheLastOfTheRoom` failed once, because nodes free an old epoch's files and may then rightly vote. Its first repair set every disk to 6% free again before the loss of power.
That also enlarged the disk of a node that had used its room up, which is the fault that the test looks for. A disk is now only ever made smaller there, and twenty runs passed.

## A second reading of the gateway's own queue

[That redesign](own-queue.md) changed its tests along with the code. A second reader had the old rates put back, with bounds on how many trades are let in and how long they wait. Three bounds stay looser, as costs of the design.

| Bound | Before | Now |
|---|---|---|
| The longest wait of a batch at dealers that take a second over each | 2 s | 4 s |
| Trades held when a link loses nine tenths of its rate, at 700 a second | 700 | 1,400, of which 350 are in flight |
| Trades held when a quiet gateway meets an overload | A second's, or 500 | Three seconds', of which 384 are in flight |

## A second reading of the tests of 0.4.0

**The problem.** Over a hundred test files had changed at once, and each change had been tested only in its own packages. A second reader went through the changes for limits on the real clock, for dates, and for work that is taken to have happened, and then repeated the tests on four crowded cores.

| Found | How | Cure |
|---|---|---|
| The planted bug "a query carries its member's key" leaked nothing. Its patch still applied and compiled, but a read now encodes its query a few lines earlier. | A whole run of the suite. Compiling every patch had not shown it. | The patch has moved to before the encoding. |
| `TestAnInboxCostsTheSameWhenOthersTradeAHundredTimesAsMuch` metered an office that was still catching up, so each second of the wait added a heartbeat of 28 bytes. | The same run. With three copies on one core, all three failed. | It meters a call too short to carry a heartbeat, to the end of its connection. The limit of 64 bytes stays, and the difference is now 9 at most. Three copies on one core pass. |
| The tests of `protocol/read` were in the idle lane, though a reader forgets a useless dealer after 5 s of the real clock. | By reading. No failure was seen. | They run with the other packages. |
| So was a test on PostgreSQL, which ends a transaction whose client is silent for 20 s. | By reading. No failure was seen. | It runs with the sweeps. |
| `TestTypeScriptTakesNoForgedRefusal` gave a read 2 s from its start, and then repeated it until the forger had been asked once. | It had failed once. | The read has 2 s from the first forgery. |

For the forged refusal we guessed that the member backs off after one guess's failures, and so begins the next late. It does not: the first forgery came after 28 to 492 ms on crowded cores, with no pattern among the guesses. That leaves starvation.

**Keys are random in simulated time,** so a limit on a wait there is a bet on a tail. These are the worst values that we saw.

| Test | Runs | Worst | Limit |
|---|---|---|---|
| `TestALostSiteIsHardlyNoticed`, a trade after the cut | 61 | 873 ms | 1,500 ms |
| The same, a trade that was under way | 61 | 1,172 ms | 2,000 ms |
| `TestASiteThatOnlyMembersReachIsHardlyNoticed` | 61 | 1,155 ms | 1,500 ms |

**Not explained.** `TestTheOfficeDisclosesAHiddenTradeToItsAuthorAlone` once met an EOF from the office, on starved cores. It then passed 220 times. By reading, the office closes a call unanswered only if the caller takes over 10 s for its handshake and request, which would fit.

**Go's own timeout** counts the time for which a test in the idle lane is starved. On a machine that had other work too, `lab/sim` took 20 of its 30 minutes there, so the lane's long targets now get an hour.

## A planted bug that lost its readers

**The problem.** The planted bug "a trade's polynomial is a degree short" still applied and compiled, but the lab no longer reported that too few dealers had opened a trade. Its patch changes `Dealing.evaluate`, which authors and readers had shared. Since 2767f40c readers evaluate a dealing in their own loop, so they called every trade malformed, and the attack on secrecy failed its own control.

**How it was found.** A check of types passed the patch, as in the case above. We then listed the files that patches name and that had changed, read those changes, and ran the two bugs whose code had been rewritten. One of them failed. So a rewrite of code that a patch names calls for a run of that bug, and compiling it is not enough.

**The cure.** The patch changes both loops, and demands the same violation as before. The lab then opened 762 trades with two dealers' key shares.

**Another bet on a tail.** `TestAReturningPoolTakesInAboutWhatItMissed` allows 2 columns for each that a pool missed. Twenty runs gave from 1.1 to 1.6.

## A starved package, and a heartbeat

**The problem.** In one run of CI ten tests of `lab/theft` waited 90 s for their first handover, and made at most three blocks. All had begun in the same second. Their logs have gaps of 30 s in every node at once, and say that writes had not returned.
The package ran a cluster for each of 32 cores in one process, under the race detector, and five other packages that take minutes ran beside it. Whether the cores or the disk ran out was not recorded. The tests that began later passed.

**The cure** is the one that the node's tests got: a third as many clusters at once, and none of those packages beside them. No test or limit changed.

**A heartbeat.** In the same run `TestAnOfficeRefusesBadRequests` failed on a right answer. An office sends an empty line each second while it works, and the test compared the raw start of the answer. It now skips such lines, as every client does.

**The room showed a test that lived on luck.** `TestNoSecretOutlastsAComplaint` calls rounds until a spoiler's false re-sharing gets into a block, which it does only if it comes before two honest ones. The spoiler has more to compute, so it needs the others to be held up.
On a crowded machine they often were. On an idle one the test played 643 rounds with no complaint, and was ended. It now stops and resumes the honest dealers until the complaint has come, and asks the same of their memory and files afterwards.

**A second model read these changes,** with 9ab76195 and 950f8fd6, and found each test as strict as before, no race, and no other loop in `lab/theft` that needs a crowded machine to end.
It ran the complaint's test on crowded cores only, and noted that its loop still has no bound but Go's timeout, and that at ac046283 `internal/node` runs beside `lab/theft` on more than 16 cores.

Following that reader, the two packages take turns.
