# 158. Calls outlive their deadline in a process that is short of CPU

**Status: fixed.**

**Found by.** The independent check of the promises at a873f3a, with seed 270125. The check at 9bdd797 had seen delays of up to 6 s, which are within its slack.

**How it showed.** Four clusters shared one machine, at a load average of up to 181 on 32 cores. In two scenes that wipe disks during a handover, 103 calls returned more than 10 s after their deadline, and the latest 15.4 s after. In the other three runs the latest were 7.4, 4.1 and 1.2 s late. That breaks P19. No answer was seen to be wrong.

**Cause.** The check runs 100 controllers in one process, and that process was starved. `Save` split its trade without asking whether its time had run out, so a crowd of expired calls still took the processor in turn. It also waited for the committee's tables, and for another call's split of the same draft, whatever its context said. That this explains all of the delay is not shown.

Other calls did likewise. `Find` tried every trade in its window before it returned, and `Submit` signed a trade that it had no time to send. Attempts went on checking proofs and rebuilding trades for calls that had returned. In TypeScript no timer fires while the thread is busy, so calls that had waited for one committee all split their trades, however late.

**Fix.** A call looks at its context before each such step: signing, splitting, checking a proof or a block, opening dealers' answers, and trying a trade in `Find`. `Save` waits for its first split only until its context ends. TypeScript looks at the clock after each response and each wait for a committee.

An answer that is not checked is dropped, and `Save` still reports every failure as pending. The only new plain error is that of a `Submit` which has made no draft. A kept draft in an outbox stays pending.

A step that has begun runs to its end, and so does a write to an outbox. A committee's fetch and a roster's download are shared, and still outlive their callers, who do not wait for them. No call can return before the system gives it the processor.

**Tests.** `TestACrowdOfSavesKeepsItsDeadline` replaces a test in real time that was expected to fail. It has the same 1,000 saves, in simulated time. Where the old one allowed 250 ms, it allows no delay and no late split. It fails without the fix, as do `TestACallThatIsOutOfTimeBeginsNoCostlyWork`, `TestAnswersThatComeTooLateAreNotOpened` and `deadline.test.ts`.

The old test was played again: its last save returned 33 to 91 ms late in 3 runs on busy cores, where it had been 0.6 to 0.8 s. The four clusters of the first case were not.

**Cost.** A goroutine for each save. A receipt that comes at the last moment is dropped, and the trade is reported as pending.

**A second fix.** The tester of the clients found that TypeScript's `submit` to an address still returned 11 to 23 s late, in a crowd of 200. It ran from its start to its split without yielding, so each call started its clock only after the splits before it. It now yields first, and then looks at the clock. `deadline.test.ts` has that crowd, and fails without this. A crowd whose splits take longer than its timeout is on time, but gets few receipts or none, since the splits keep the one thread from sending.
A second reader found that `TestACrowdOfSavesKeepsItsDeadline` missed a late split that was then dropped, which the old test saw. Its tables now panic if any split is begun.

**A third fix.** The promise check at 356b2db, with seed 270128, broke P19 again. Its watchdog found 8 calls over 10 s late in one scene, where 103 had been before, and 2,143 of its 461,587 calls were over 1 s late. Its 100 controllers share one process, on seven cores with 35 others. That the process was starved is likely and not shown.
A call that was out of time still waited its turn for the processor, behind those that were not. `TestACallKeepsItsDeadlineBehindACrowdThatHasTime` printed about 0.9 s in 4 runs of 4, against a limit of 250 ms.
A split now takes one of `GOMAXPROCS` slots under its call's context, and then yields, because Go runs the goroutine that a release has woken ahead of all that were waiting. The test passes, with its limit unchanged.
The slots belong to a Ledger's `Splitter`. One set for the whole process crashed the tests in simulated time, whose channels may not cross bubbles. So a process with a hundred Ledgers can still queue a hundred splits for each processor, which is a fraction of a second. The promise check's four clusters were not played again.

**Attempts to break it.** An independent tester ran both SDKs on real processes, before and after the second fix. Calls had deadlines and cancellations from microseconds to seconds, under 40 kills and pauses and with rounds of 10 s. Settlement had each of the 6,515 trades with a receipt at its position, and no trade twice. It had none of the 1,228 whose submit gave a plain error, and all 2,584 that an outbox had reported as pending. No call was over 0.9 s late, and the race detector found nothing. With no fault in the ledger, `sealed submit --ref` saved each of 226 trades once, through 1,076 timeouts and kills.

The crowd of 200 TypeScript submits returned 9.5 and 10.0 s late before the second fix, with 28 and 24 receipts. After it the crowd was 27 and 36 ms late, with none. **The second fix, at 0b14e59, brought a new bug.** `submit` read the address only after it had yielded. A caller that refilled one address object for each call had all three trades saved with the last counterparty, who could read them, in 2 runs of 2. That did not happen on the commit before, or in a trial that copied the address before yielding. It is [bug 179](179-a-trade-went-to-a-later-address.md), and fixed.

The tester also compared the two crowd tests, on four changes that undo parts of the fix. At first the new test caught three. It missed a late split that was then dropped, with which the old test was 0.9 and 1.4 s late. With the tables that panic it catches that too, and it passed 20 runs. It cannot see other costly work, since computing takes no simulated time.

A second tester repeated this at 0b14e59, and found bug 179 too. The crowd was at most 143 ms late in 5 runs, and 2.3 s late in one that shared its processors with 100 nodes that were starting. Under 15 kills and pauses, settlement had all 5,940 trades with a receipt, and no Go call was over 0.4 s late. The crowd test caught the three changes that were tried again.

**The test of the third fix was wrong.** It failed once in CI, on a slow day, and the message was not kept. On crowded cores under the race detector, with `GOMAXPROCS` at 32, it was 78 to 851 ms late at e04b9395 and 81 to 927 ms at c2919bd1, over its limit in 5 and 6 runs of 10. So nothing had regressed. It had two faults. It counted time in which the process had no processor. And it built the splitter before it went down to one processor, so that the machine's 32 cores gave it 32 slots: 34 to 96 splits passed a late call, where 1 to 4 do with one slot.

It now counts the process's CPU time, and allows what 100 splits cost in the same run, which was 155 to 380 ms. A count of splits would have missed other costly work. The splitter has four slots on every machine, which these single crowds decided:

| Slots | Lateness with the fix, in splits' worth | Without its yield |
|---|---|---|
| 1 | 20 to 38 | Fails in 2 runs of 8 |
| 4 | 21 to 45 | Fails in 7 of 8 |
| 32 | 36 to 86 | Fails in 5 of 5 |

One crowd in 96 still came to 91 splits' worth, probably through page faults, so the test takes the median of nine. That was 16 to 25 in 10 runs. It fails without the fix, and without the yield alone. With the yield and unlimited slots, a call now and then waits behind the whole crowd. A second reader found that the old test saw this in 3 runs of 11 (and in none of 5 earlier ones), and that the median hid it. So the worst crowd is bounded too, at 300 splits' worth. That fails 1 run of 12 with unlimited slots, and with the fix the worst of 270 crowds came to 38. A wait that uses no CPU is left to `TestACrowdOfSavesKeepsItsDeadline`, which allows none.
