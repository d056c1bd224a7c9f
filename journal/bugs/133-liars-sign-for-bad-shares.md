# 133. Liars sign for shares that are bad, or that they do not keep

**Status: open.**

**Found by.** The independent check of the promises at 555d518, with seed 270114, whose reader noticed that its verdict rested on an exemption. The threat model had admitted it as a limit.

**How it showed.** The brief counts a trade as saved only when 43 dealers hold valid shares of it, and says that bad shares are never saved. At 16 dealers, where the quorum is 11, seven cheaters' trades got receipts with 9 or 10 valid holders, because liars had signed for the spoilt shares. For three of them only 10 valid shares existed. No honest dealer took a bad share, no honest member's trade was concerned, and nothing was lost.

**Cause.** A receipt has signatures, and a signature does not show what is on a disk.

**Fix.** None is possible for the number of holders. A liar can take a valid share, sign, and delete it, and until it deletes it, it differs in nothing from an honest dealer. To be sure of 43 true holders beside 21 liars a trade would need all 64 signatures, and then one dead dealer would stop saving, which the brief forbids. The 43 signatures guarantee 22 honest holders, which is what a rebuild takes.

Shares that anyone can verify while they are encrypted would let honest dealers refuse a trade for another seat's bad share. That is another sharing scheme, and was not tried. It would not make a liar keep anything.

**Tests.** `TestATradeIsSavedOnlyWithAQuorumOfValidShares` is expected to fail, and prints `a trade with two valid shares of four was saved`. The promise check excuses only the liars' own signatures, so its verdicts on B1, B9 and P9 hold for honest dealers alone.

**Cost.** None.

**Attempts to break it.** The finder reached the same argument independently.
