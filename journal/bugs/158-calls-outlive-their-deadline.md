# 158. Calls outlive their deadline in a process that is short of CPU

**Status: open.**

**Found by.** The independent check of the promises at a873f3a, with seed 270125. The check at 9bdd797 had seen delays of up to 6 s, which are within its slack.

**How it showed.** Four clusters shared one machine, at a load average of up to 181 on 32 cores. In two scenes that wipe disks during a handover, 103 calls returned more than 10 s after their deadline, and the latest 15.4 s after. In the other three runs the latest were 7.4, 4.1 and 1.2 s late. That breaks P19. No answer was seen to be wrong.

**Cause.** The check runs 100 controllers in one process, and that process was starved. One cause is shown: `Save` splits its trade without asking whether its time has run out, so a crowd of expired calls still takes the processor in turn. That this explains all of the delay is not shown.

**Fix.** None has been tried. The first to try is to look at the context before each split.

**Tests.** `TestACrowdOfSavesOnOneThreadKeepsItsDeadline` is expected to fail, in most runs. With 1,000 saves on one thread it printed that one returned 0.6 to 0.8 s after its deadline, in 6 runs of 6.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
