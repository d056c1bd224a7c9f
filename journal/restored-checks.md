# Checks that had become weaker

**The problem.** A model read the 352 commits from 8315baf to e4252846, and listed each promise, test and check that had been fitted to a failure. Each row has a verdict below. Another model checked them, and its objections are worked in. 

## Storms

CI asserted only safety in storms, and let half of the trials halt. The stated reason was a busy machine, which cannot delay simulated time. **They now assert every check.**

Of 800 trials on seeds 1 to 400, two halted, on seeds 236 and 299. Repeating those plans showed three things.

| What halted | Verdict |
|---|---|
| A dealer that lost its watermark as a standby, beside f silent ones | [Bug 207](bugs/207-a-lost-watermark-follows-a-standby-into-its-seat.md). It is printed as `KNOWN`, the silent dealers return, and every check goes on |
| The same, where a silent one abstains too | Bug 207 again. Only an operator can end it, so the trial ends, without its last reads. **We had guessed that one returning dealer always ends the halt** |
| A winner that was locked out at its seating, or lost its key file as a late winner | The rig's mistake. The threat model counts both among the f, and now the rig does |

After that, 60 trials of 236 and 40 of 299 passed, with eight symptoms of 207. So did CI's 24 seeds, 20 times each.

## The promise check

| Promise | Was | Is |
|---|---|---|
| P19 | 10 s past the deadline | Half a second in which the check had processors to spare |
| B16 | One block short | The last block that had a receipt. After a blackout one block short stays right, by reading: that block may survive only in the dealers' locks |
| P44 | Any failure of `status` | Exit 1, and "unknown" |
| P49 | One trade in 10 s | 80% of what the same crawling cluster saved with ten trades in flight for each member |
| P56 | One save in 30 s | 99% of each 10 s within 2 s, until every node is ready again |

**A wrong guess about P19.** With a plain half second, 15 of 3,686 calls were late, by up to 1.8 s, and their stacks were all in the SDK's loop, which looked like a spin. But 500 calls to dead gateways used 2 s of CPU in 15 s, and were at most 6 ms late. The check plays 40 members in one process, which shared four cores with 17 restarting ones. So it counts only the time in which none of its goroutines waits for a processor, and keeps their stacks.

**P49's capacity is a lower bound.** The overload saved 5,932 trades and the measuring load 1,134, since the cluster's delay bounds the second. `make test-collapse` measures against a true capacity. So the scene would pass a fall of 85%, and it keeps its old rule too. It has [since been tightened](check-of-06bf5d8.md#what-changed-in-the-check). CI plays neither it nor the archives' scenes.

## Roster files

Every test's gateways, office and members now have their own. Plain `sealed dev up` keeps one file, since its users' scripts may count on that. Four transcripts failed at first. Two had rolled a gateway back through the shared file. In the other two every gateway is replaced, and members call no node, so they must be given the roster, as the guide does.

## The lab's pause

`pause_ms` ran from the closing block to the next, so it gave 288 ms beside 8.7 s with no block in keying. It is now the longest wait for any block from the draw on.

## Four more tests that failed now and then

| Test | Made to fail | Cause | After |
|---|---|---|---|
| `TestHundredsOfStrangersKeepOutNoRekeyOrReset` | 1 of 7, raced, eight at once on two cores; 0 of 50 with four on four | The test's. It dialled the links that must stay beside its 300 attackers, and counted a handshake that timed out as a displaced link. **We had guessed a retired key** | 24 of 24, raced, eight at once on four cores |
| `TestVotersDoNotServeAGrantThatMayBeRevoked` | 10 of 125 on busy cores | The test's. An idle proposer may seal empty blocks before the turn reaches a dealer that has the decree. The test hid the first block, and kept an old folder from fetching the others | 61 of 61 |
| `TestTypeScriptInABrowser` | Once in CI, and not made to repeat | The test's. It freed a port that the system had chosen, which was taken before its gateway listened | It reserves one outside that range |
| `TestSavingADraftMakesNoOtherCallOnceTheRosterIsKnown` | 4 of 1,600 on busy cores | The system's. A call took its turn to ask just after another had brought the answer | 1,200 of 1,200 |

## The other rows

| What had become weaker | Now |
|---|---|
| P32: two liars hold a member | Fixed: 237, 253 and 441 to 443 |
| P18 and P42 after full disks; 235's test was skipped | Fixed: 234 and 235, whose test always runs |
| P29: a reset needed `call-round`, which four tests supplied | Fixed as 374, and three tests are restored. The fourth also has a case that waits out 15 minutes, as a dealer that has lost its secrets still must |
| A test slept through a gateway's 15 minutes | Fixed as 500, and the sleep is gone |
| Votes were not relayed, and three scenarios had no heir | Ported, and fixed in part: 470 |
| Honest turns at 64 seats, lockers' waits, liars that come and go | Restored. What fails is an expected failure of 202 |
| 2,000 members refused became 10,000 | Restored, as an expected failure: 473 |
| 300 trades at once became six bursts | Both run. They stay in simulated time, where no stall of the machine can make a refusal right |
| Two waits hid a closed epoch | Fixed as 263, and the waits are gone |
| A forged look-up could end in either of two codes | Strict again |
| Half of 155 was called a limit | Fixed in part: 458 |
| Stalls in keying, after a partition and in a refill had no number | 254 and 239 are open, with tests. 240 is fixed |
| 80% under overload became 62% | `make test-collapse` asks for 80%, and the miss is 232 |
| P21's second, and P23's 300 bytes | The promises stand, and name their misses. Neither has a test that shows the miss, since P21's takes many machines |
| P30 needs a recent anchor | **Not restored.** Without one a newcomer must check each committee's seals, or old shares could forge a pin (95) |
| 92 to 97 and 133 became limits | They keep their expected failures. 92 has a known cure, which is a feature |
| 115 gained a worse case | Open, with its test |
| The upgrade from 8315baf pauses saving | Not restored: the two engines cannot vote together |
| Eight cores for a scene of collapse; absent winners owe no erasure; calls may share a round | Left. The reviewer too found them justified |
| CI's workloads waive p99 and settlement's lag | **Left.** In one run of CI the report gave `handover` a pause of 6.9 s, and `siege` 0.9 s. Nothing fails on that: 254's test shows the full block, and not the stall |
| The promise check held with files in memory, and at low rates | [Run again](check-of-06bf5d8.md) on a disk, and at 16 dealers at the default rate |
| An archive was not whole at rest; saving resumed after 14.5 s; `make test-narrow` lost two processes | The first is 241, and the second may be 239. The third is not yet run again |
| CI plays 3 of 12 scenes of collapse, and 3 of 57 of the promise check | Left so far |

## The unsteady tests that e4252846 listed

These were run again on three shared cores.

| What was said | Now |
|---|---|
| The overload of CPU fails; storms halt | Bugs 232 and 207, above. Not run again here |
| Storm 9943, and the tests of 234 and 235 | Both fixed. 234's test passed 10 of 10 |
| Bug 97's test passes if the dealer misses its turn | It showed the bug in 10 of 10 |
| Tests in real time fail at a load near 200 | All of `internal/lab/theft` passed once beside other runs. That load was not played |
| `siege` and `handover` time out with archives; `make test-one-machine` | **Not run:** they need more cores |
| A planted lost trade replays 0 times of 10 | **Not settled.** The search had not found it after seven minutes, and was stopped. The other plants were not run |
| An unsynced write survived a VM's loss of power | Needs VMs. [Every later run](check-on-separate-machines.md) lost such writes, and the cause is unknown |
| Eight tests that were mended on an inferred cause | `TestRawSplitsAndShares` and `TestACheckpointNeverMovesBack` passed 20 of 20, `TestStrangersTakeNoPlacesFromMembers` 10 of 10, and `TestTranscripts/parts` 3 of 3. `TestDemoLeavesNothingBehind`, `TestScatteredNotes` and `TestPowerFailsAtEveryWriteOfARekey` passed once. `TestFaults` [was traced](unsteady-tests.md) |
| Gaps | The ordering tests have heirs, above. 19 promises still had [no rule](check-of-daceb98.md) at daceb98. The other two gaps were not looked at |

One more test failed meanwhile. `TestAnErasureGoesBeforeTheNewTerm` held up every sync whose path had the word `secrets`, so it hung under a temporary folder of such a name. It now goes by the file's own name, which a second model found no weaker.

## A second reading of four heirs

A model that wrote none of them compared each with the test that it replaced.

| Heir | Verdict |
|---|---|
| `TestDealersDoNotWaitForABlockThatAReadOnlyDealerHasDropped` | Stricter for bug 235: it always runs, and failed three times of three without the fix. It has crashes, but no loss of power. |
| `TestEveryRunChecksEveryLine` | Stricter. It drops the bound on reading, which the fix gives up on purpose. |
| `TestWhenANoteGoesToEveryDealer` | **Not as strict.** Every first repeat went to all dealers, and by design most no longer do. Repeats in a dealing have no case. |
| `TestSavingADraftMakesNoOtherCallOnceTheRosterIsKnown` | **Not as strict,** since bug 317's fix costs one call. It also passed if a steady sender paid a proof each second. `TestASteadySenderLearnsOfTheRosterFromItsReceipts` now fails for that. |

It found `TestNoAttemptTimesOutWhileEveryGatewayIsSlow` sound, though that excuses the last 20 s of its load where 5 would do.
