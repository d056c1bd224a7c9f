# 151. The example controller could book one sale twice

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 9bdd797.

**How it showed.** The command in the example's own comment was killed just before a quarter of an hour ended, and run again just after. It reported one sale and exited 0, but settlement had two, in 3 runs of 3. The example promises to save a sale once.

**Cause.** A sale's reference holds the start of delivery, which by default came from the clock. The second run saved the first one's draft in silence, and then made another under a new reference.

**Fix.** `-start` is required, and the example names each earlier trade that it saves.

**Tests.** With the old default, `TestTheClockNeverNamesASale` printed "a sale with no start went on". The tester's control, with `-start`, had saved one trade.

**Cost.** None.

**Attempts to break it.** An independent tester ran the example 30 times for 11 starts on real processes, killing it after 10 to 390 ms, and then ran each start to its end. Settlement had 11 sales. The same instant in another time zone made no second sale, and a run without `-start` exited with 1.
