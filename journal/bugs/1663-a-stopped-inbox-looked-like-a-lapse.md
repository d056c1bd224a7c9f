# 1663. An inbox that was stopped short of its time exited with 0

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** `inbox --follow --until` got SIGTERM while its office was down. It exited with 0 and no trade, just as for an offer that has lapsed, though the offer was accepted.

**Cause.** Every interrupt counted as the normal end. It is bug 335, which had been fixed for `settle` alone.

**Fix.** With `--until`, an interrupt fails as `unavailable`.

**Test.** The transcript `follow.txt`.
