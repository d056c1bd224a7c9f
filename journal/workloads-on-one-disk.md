# The workloads on one disk

**The choice below was [not kept](refused-work.md), since it made the check easier.** All five workloads have their files on the disk.

**The problem.** At e04b9395, `TestWorkloads/siege` failed in CI after 281 s, where it had passed in 171 to 188 s seven times. Its report was cut from the log, so **the cause of that one failure is inferred, and was not seen.** Two clusters of 128 nodes ran at once, on one virtual disk.

**The runs.** Each is `siege` as the test plays it, on that commit and on a machine that had other work.

| Where | Saved of 23,105 | Slowest trade | Blocks | The handover took | Broken promises |
|---|---|---|---|---|---|
| Three at once on the disk, 32 cores | 22,011, 22,427 and 23,011 | unanswered | 92 to 104 | 57 to 62 s | one, below |
| One on the disk, 16 cores | all | 52 s | 413 | 42 s | none |
| The same, beside other clusters on that disk | 14,851 | unanswered | 33 | 93 s | none |
| One in memory, the same 16 cores, twice | all | 1.5 s both times | 956 in the first | not noted | none |

In the third row the cores waited for the disk 42 to 78% of the time, and acks took up to 12 s. About 700 threads slept in Linux's writeback throttle (`rq_qos_wait`) while the device was busy for under a fifth of the time. All of that device's interrupts land on one core, which other work kept busy; that is the likely trigger, and was not tested alone.

**Wrong guesses.** The extra 108 s looked like the minute for which the lab waits for a node that is stuck. No run had one. The next guess was CPU, but the same cores were a third idle once the files were in memory.

**The broken promise** was the lab's P8, after the load: three of 200 strangers got `unconfirmed` where it wants `not_authorized`. They read nothing. Too few dealers were sure of their tip within the SDK's wait. It was not traced further.

**The options.**

| Option | Why or why not |
|---|---|
| Waive `saved_fraction` under `--safety-only` | It is what shows a halt, so no. |
| One cluster at a time, on the disk | About five minutes more, and the second row shows how little slack is left even then. |
| Memory for all but `blackout` | A model that did not write it checked it, and refused it: no handover at 64 dealers would meet a real sync. |
| **`blackout` and then `handover` on the disk, beside the other three in memory** | Chosen, as that check proposed. No limit, rate or seed changes, and one cluster has the disk at a time. |

**This eases CI.** The judges see as much in memory, but `make test` no longer plays `siege`'s liars, kills and cheaters beside slow syncs. `make test-workloads` by hand still plays all five on the disk, and can fail as above. `test-seeds`, which fills every core, moved from behind the workloads to beside the compiler. A failed workload's error now names its violations.
