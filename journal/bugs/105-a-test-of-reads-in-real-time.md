# 105. A test of a gateway's reads failed on a starved machine

**Status: fixed.**

**Found by.** Two runs of the gateway's tests on a busy machine. The record does not say whose runs they were.

**How it showed.** `TestRead` failed twice at a load of over 100, once with `got the answers of 0011000000`.

**Cause.** The test, and not the gateway. A gateway that has asked every dealer returns what it has after 300 ms of silence, and the reader asks again. The test demanded all four honest answers in real time. Holding up two of the calls for 2 s gave the same message in six runs of six. Starving or pausing the whole process did not, in over 300 runs, so it is not proved that the original failures had no other cause.

**Fix.** `TestRead` and `TestReadAfterTheGrace` run in simulated time, with the same faults and assertions. The first pauses for 5 ms between its opening reads, so that surveys come.

**Tests.** With the same two calls held up in real time, `TestRead` now passes. Both tests passed 400 runs, and 20 under the race detector, on a busy machine.

**Cost.** These two tests no longer use sockets.

**Attempts to break it.** An independent review found the faults and assertions unchanged. `TestRead` still fails if the gateway ignores the seats to avoid, or never asks others in place of silent dealers. It passed 200 runs, in which its opening reads took at most 5 of its 60 simulated seconds, and both tests passed 20 runs under the race detector.
