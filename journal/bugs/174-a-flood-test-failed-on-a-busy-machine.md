# 174. A test of a flooded gateway failed on a busy machine

**Status: fixed.**

**Found by.** A developer, while testing the fix of bug 160.

**How it showed.** `TestSixMembersCannotShutOutReads` failed in 3 runs of 13 on shared cores, under the race detector and over Connect. With six copies on two cores it failed in 3 of 6, each time with `dial tcp …: i/o timeout, want overloaded`.

**Cause.** The test was wrong. It starts 24,576 calls in the gateway's own process, in real time. Short of CPU, the client's dial was not served within its 3 s, before the gateway's fairness came into question. For the same reason it excused any call that ended because its 10 s were over.

**Fix.** The test runs in simulated time, where no timeout passes because the machine is slow. Its members, calls and last two questions are the same. It now excuses nothing: every displaced call must be `overloaded`.

**Tests.** The same test.

**Cost.** Under the race detector it has one thread, and its connections are in memory.

**Attempts to break it.** None yet.
