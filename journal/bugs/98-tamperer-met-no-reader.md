# 98. `TestLiars/tamperer` failed often, because the lying gateway met no reader

**Status: fixed.**

**Found by.** A run of the lab's tests, while bug 17 was being tested. The record does not say whose run it was.

**How it showed.** While bug 17 was being tested, the lab reported "g1: it told no lie". Without the race detector, on a busy machine, the test failed in 6 runs of 9, and in as many on a commit from before the fixes of this list.

**Cause.** The fault was the lab's. All the controllers of a load share one client, which at a low rate keeps to one gateway that it draws at random. Trades are spread over the gateways by the lab, but reads were not. If the client drew the honest gateway, the tamperer had nothing to spoil.

**Fix.** A load sends its first 20 reads for each gateway to the gateways in turn. The test and its limits are as they were, and the liar now always meets readers. Loads with real clients are unchanged.

**Tests.** `TestLiars/tamperer` then passed 12 runs of 12 on the same machine.

**Cost.** None to the system. In a workload whose fault strikes a gateway at the very start, a few reads try that gateway first.

**Attempts to break it.** An independent review read the change. The reads, their number, their timing and their checks are as they were, and only the gateway that the first ones try first differs. So the test is stricter than it was.
