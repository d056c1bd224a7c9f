# 1766. `may-stop` says yes for the nodes that are about to take over

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Two of four dealers were retired, so their pool mates were sure to sit next. `sealed may-stop` said yes for those two, and saving stopped at the closing block. With 64 seats the margin of 10 makes a halt unlikely, unless `--spare` is low.

**Cause.** `strengthWithout` counts a retired dealer in its pool's next draw, and so finds 3.0 where the truth is 2. By reading, it also counts nodes that are joining, and ignores winners that are already known.

**Fix.** None yet, and none was tried. It should average over the nodes that a draw can pick, and hold known winners to the rule for sitting dealers.

**Test.** `TestTheSuccessorsOfRetiredDealersMayNotStopTogether`, which is expected to fail.
