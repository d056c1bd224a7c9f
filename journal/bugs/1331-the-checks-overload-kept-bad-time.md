# 1331. The promise check gave slowed nodes more time when it was busy

**Status: fixed.**

**Found by.** [Two runs of the check](../check-before-the-last.md), in which `overload` broke P49 with figures that followed no pattern.

**How it showed.** With 10, 20, 40 and 80 trades in flight for each controller, one run saved 4,197, 3,161, 12,044 and 6,971. Each phase should last 20 s, of which the nodes run for one. The phase that saved 12,044 took 24 s, and those that saved 3,161 and 6,971 took under 22.
In the other run a phase took up to 45 s.

**Cause.** The process that plays thousands of members also paused and resumed the nodes. It woke late from its sleep of 50 ms, and the nodes ran on meanwhile. So the phases were not comparable, and the rule could break or hold by chance.

**Fix.** A shell sends the signals, and keeps the time. The load, the nodes' share of each second and the limit of 80% are as they were, and the system is unchanged.

**Test.** None of its own. In one run since, on less crowded cores, each phase took about 21 s, and the four figures were 3,746, 4,896, 5,502 and 7,096.

**What is left.** The new timing has not run at 64 dealers, where [an earlier check](../check-of-2cf393d.md) broke P49.

**Second reader.** A model that did not write the change read it, and did not run it. P49's rule is as strict as before: the load, the four depths, the 80% and the demand that each 10 s save something are the same, and the nodes get no more time than they did.
Two things are worth knowing.

- The check that the fault took effect is looser. It saw every node stop in each second, and now sees the first and the last stop once in 10 s. One `kill` signals them all, and a failure of it ends the run with an error, so that cannot turn a break into a pass.
- The nodes still run freely between the two halves of a phase, until the check wakes, writes to its record and starts the next shell. That is once in a phase, where it was twenty times, and it can favour either side of the comparison.

So one run that held, on quieter cores, does not show that the two which broke were only the check's fault.
