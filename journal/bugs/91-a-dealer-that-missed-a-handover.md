# 91. A dealer that missed a handover has no vault share to serve with

**Status: open.**

**Found by.** An independent review of keys and the handover, at 1724c7b. A part of it was known before.

**How it showed.** In a review, one dealer of four was down during a handover, and returned when two others had gone down. Two honest dealers were in reach, which is a threshold, and each held its column. No trade could be read until more returned. Nobody lied, and nothing was lost.

**Cause.** A winner that offers no keys is dealt no share. It gets one by a refresh, which takes 43 dealers.

**Fix.** No safe one is known. The 21 dealers in reach must together know nothing of the vault key, so they cannot make a 22nd share: if they could, 21 liars could. So the share must be sealed to the absent dealer at the handover, under a key that it made earlier. That fails in three ways, by reasoning.

1. One lying dealer seals junk to the absent seat, which cannot complain. A late opening takes 22 peers, and there are 21.
2. The disk of a machine that has been dead for any time would open that epoch's share for ever. With 21 liars that gives the vault key, which never changes. Today such a disk holds no share.
3. A winner that never offered has vouched for no column, so it may lack the trade anyway.

Publicly verifiable encryption would cure the first, and a copy of all ciphertext at every dealer the third. The second trades a wait for a risk to every trade's secrecy. This shows that a fix is large and has a price. It does not show that none exists.

**Tests.** `TestAThresholdWithADealerThatMissedAHandoverRebuildsATrade` is expected to fail, with `two honest dealers of four are in reach, and cannot serve a trade`. Its control is `TestAThresholdWithADealerThatWasDownRebuildsATrade`.

**Cost.** None.

**Attempts to break it.** An independent review ran the test 15 times, and it failed as described each time. The read succeeded once a third dealer was back. It found no gap in the argument, which rightly stops short of saying that no fix exists. A later review checked it again, also for an absent dealer that sat in the epoch before. Its old share is of no use, because the others have erased theirs, and must.
