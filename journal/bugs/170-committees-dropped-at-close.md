# 170. A command that timed out kept none of the committees that it had learned

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** A member's checkpoint was 200 epochs old, the round trip was 100 ms, and nothing had failed. `sealed submit --timeout 10s` ended with `unavailable` 6 times of 6, and the checkpoint stayed at epoch 7. It would never have got through.

**Cause.** An anchored member learns one committee for each round trip. That fetch has 15 s of its own, and wrote the checkpoint only at its end. A command with a shorter timeout had closed its `Ledger` by then, and a closed one writes nothing. TypeScript writes at each step, and did not have the bug.

**Fix.** `Ledger.Close` writes the latest committee that has been proven, as a failed fetch does.

**Tests.** `TestRunsThatTimeOutKeepTheCommitteesThatTheyLearned` fails without the fix. The tester's case was run again on real processes, and the command got through by being repeated.

**Cost.** At most one more write of the checkpoint, for which `Close` waits. A process that is killed still loses up to 15 s of the fetch.

**Attempts to break it.** An independent tester ran commands with timeouts of 0.2 to 2 s on real processes, from a checkpoint about 100 epochs old. Each run that timed out while it was behind kept what it had learned, and repeating the command got through. Without the fix two runs of three kept nothing. For 30 runs both gateways altered, replayed or swapped committees at random, and the checkpoint verified against genesis after each and never went back. No stolen keys were used. With a lock left by a killed writer, a command with a timeout of 2 s took 7 s, once, as `Close` waited for that lock.
