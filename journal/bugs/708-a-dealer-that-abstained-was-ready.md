# 708. A dealer that still abstained said that it was ready

**Status: fixed.**

**Found by.** An independent tester, a model, in a record of real processes, and then with a control.

**How it showed.** Disks were changed one dealer at a time, each as soon as the last one's `/readyz` gave 200. Two dealers of four then abstained at once, and saving stopped with every process up.

**Cause.** A wiped dealer abstains for two blocks. `sealed status` showed that, and `/readyz` did not ask.

**Fix.** It gives 503 while a dealer does not vote. `sealed_node_stocked` still speaks only of columns, and the runbook counts a dealer among the 21 until it is `ready`.

**Tests.** `TestADealerThatDoesNotVoteIsNotReady` failed before the fix.
