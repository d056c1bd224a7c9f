# 276. Winners that could not vote took the seats of dealers that could

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** Two winners of four had under half their disks' reserve. The handover finished, saving stopped, and no quorum was left to call another round.

**Cause.** The offer of keys did not look at the disk.

**Fix.** A winner that is too full to vote offers no keys, and so counts as absent. With over f such winners the handover lapses, and the sitting committee goes on.

**Cost.** None. A winner that is only too full to take trades still offers, or disks that fill together would stop the change of keys.

**Tests.** `TestWinnersThatCouldNotVoteOfferNoKeys` fails at e4252846.
