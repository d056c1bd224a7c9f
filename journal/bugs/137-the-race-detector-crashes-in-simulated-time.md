# 137. The race detector could crash a test that runs in simulated time

**Status: fixed.**

**Found by.** A run of `make test` at 9bdd797, which had passed on the same commit before.

**How it showed.** The tests of `internal/net/follow` ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:282 "((!thr->slot_locked)) != (0)"`. No assertion had failed. The system's programs are not concerned.

**Cause.** It is a fault of Go 1.26, reported there as issue 78156. The timers of a `testing/synctest` bubble share one context of the race detector. A timer that falls due while nobody waits for it is fired by the next goroutine that reads it, so two threads can use that context at once. A program of ten lines that does only this crashed in 16 runs of 20 on four threads, twice with that very message, and in none of 20 on one thread. Every test in a bubble was exposed. The large simulations had met such crashes before, and had been taken out of the detector's runs, but the cause had not been found.

**Fix.** Every bubble starts through `internal/base/testkit/bubble`, which gives it one thread under the race detector. A parallel test is run in a process of its own for that, so that the others keep their threads. Nothing is retried, and no limit, workload or seed changed. So that the most concurrent of these tests still meet several threads, `test-go` also runs `follow`, `gateway` and `order` without the detector.

**Tests.** Without the fix, `TestTimersThatFallDueTogetherCrashNothing` crashed in 13 runs of 20, once with that message. `TestFailuresAndRacesInABubbleAreReported` shows that a failure and a data race still fail the test, and `TestNoOtherPackageStartsABubble` that no test goes round the fix.

**Cost.** With `-race -v`, a parallel test in simulated time is shown as skipped, with the output of the process in which it passed.

**Attempts to break it.** An independent tester planted failures in parallel tests under the race detector: before, after and in a second bubble, in a cleanup, in the second of two subtests of one name, and as a panic and a leaked goroutine. Each failed its test, and the tests of open bugs were judged as before.
A parent that compares its subtests' results would see only one in each process, and a parallel test that skips itself after its bubble fails. A search found no test of either kind. Work that is sized by the number of threads, such as an audit's checks, now runs one piece at a time in a bubble, so only tests outside one can find races between the pieces.
