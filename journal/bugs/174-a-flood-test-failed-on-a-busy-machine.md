# 174. A test of a flooded gateway failed on a busy machine

**Status: fixed.**

**Found by.** A developer, while testing the fix of bug 160.

**How it showed.** `TestSixMembersCannotShutOutReads` failed in 3 runs of 13 on shared cores, under the race detector and over Connect. With six copies on two cores it failed in 3 of 6, each time with `dial tcp …: i/o timeout, want overloaded`.

**Cause.** The test was wrong. It starts 24,576 calls in the gateway's own process, in real time. Short of CPU, the client's dial was not served within its 3 s, before the gateway's fairness came into question. For the same reason it excused any call that ended because its 10 s were over.

**Fix.** The test runs in simulated time, where no timeout passes because the machine is slow. Its members, calls and last two questions are the same. It now excuses nothing: every displaced call must be `overloaded`.

**Tests.** The same test.

**Cost.** Under the race detector it has one thread, and its connections are in memory.

**Attempts to break it.** An independent tester ran the old and the new test against four planted flaws, in both ways in, and judged the new one stricter. If a displaced call is not ended, the new test fails and the old one passed. If it ends with the wrong code, both fail.

**Both passed if no call gives way,** or no call for blocks does. A member holds at most two thirds of what is free, so six left 20 to 36 of the 16,384 places, enough for the last two questions. With nine members the new test failed in both ways in when no call gave way, and passed without the flaw. `TestMembersCannotKeepOutAnother` and `TestStrangersCannotKeepOutStatusOrDecrees` do catch that flaw, with no gateway behind the door.
