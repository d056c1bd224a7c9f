# 535. `status` called healthy nodes silent

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With 60 real nodes it called 3 silent at 300 kbit/s, and 47 at 150. It also called every node of 8315baf silent.

**Cause.** It began 32 handshakes at once. And it took an answer that did not decode for none.

**Fix.** It asks three at first, and more while answers come no slower. Then 0 were silent at 300 kbit/s and 1 at 150, twice each. An answer that does not decode is `too old`.

The first attempt asked the silent ones again, a few at a time. That passed in the model, and left 5 and 52 silent on real links: abandoned handshakes are repeated, and go on filling the link.

**Tests.** `TestNodesThatShareASlowLinkAreNotCalledSilent` at 100 kbit/s, and `TestAStandbyIsReadyOnlyUnderItsKey`.

**Cost.** If nearly all nodes hang, `status` takes some seconds longer.

**What is left.** Below about 200 kbit/s a few can still be called silent.
