# 133. Liars sign for shares that are bad, or that they do not keep

**Status: a limit.**

**Found by.** The independent check of the promises at 555d518, with seed 270114, whose reader noticed that its verdict rested on an exemption. The threat model had admitted it as a limit.

**How it showed.** The project's requirements count a trade as saved only when 43 dealers hold valid shares of it, and say that bad shares are never saved. At 16 dealers, where the quorum is 11, seven cheaters' trades got receipts with 9 or 10 valid holders, because liars had signed for the spoilt shares. For three of them only 10 valid shares existed. No honest dealer took a bad share, no honest member's trade was concerned, and nothing was lost.

**Cause.** A receipt has signatures, and a signature does not show what is on a disk.

**Fix.** None is possible for the number of holders, under any sharing scheme. Take two runs with an honest author. In the first, 21 dealers are down, and the other 43 are honest, so the trade must be saved.
In the second, those 21 are honest and slow, and 21 of the 43 lie: they send what honest dealers would, but keep their shares only in memory, and drop them. Everybody else sees the same in both, so the second gives a receipt with 22 holders.
The 43 signatures guarantee those 22, which is what a rebuild takes.

**Honest victims still serve the trade.** A dealer that refuses its key share still keeps its column, or [repairs it](../../docs/spec/batches.md#keeping-and-repair). Its vault share times the trade's R is a second share of the trade's key, which no author can spoil.
So the trade is in effect repaired at every honest dealer that has its vault share.

**An attempt: shares that every dealer can check.** This would let honest dealers refuse a trade for another seat's bad share. A prototype was built on the project's group code, outside the system, in [a module of its own](../prototypes/pvss/pvss_test.go).
It follows the DHPVSS of Cascudo, David, Garms and Konring. Shares are points, and 21 of them follow from R, so 43 ciphertexts and one Chaum-Pedersen proof are sent. A dealer checks a whole batch in one sum.
Each run of 22 neighbouring seats gave the trade's key, and each spoilt ciphertext was caught. Its secrecy was not analysed. A lying gateway can spoil pieces too, so each dealer would also need the whole ciphertext, to encode and hash it.

| For a trade of 2 KB at 64 seats | With AVX-512 IFMA | With AVX2 | Bytes to each dealer |
|---|---|---|---|
| The author's split today | 190 µs | 408 µs | |
| The author's 43 ciphertexts and proof | 207 µs | 454 µs | |
| A dealer's whole check today, in a batch of 32 | 12 µs | 34 µs | about 900, in a batch of 64 |
| Its check of every key share, in a batch of 32 | 81 µs | 182 µs | 1,472 more |
| Its check of every piece | 21 µs | 14 µs | 2,184 more |

The times are medians of three runs on one core of a busy, shared EPYC. The new bytes are counted from the layout. By arithmetic, 20,000 trades a second would cost each acknowledging dealer 2 to 4 more cores and 585 Mbit/s more,
and the gateways 27 Gbit/s more for the 46 seats outside the reserve. The grid's four-core machines, with nine nodes each, could hardly carry that, but larger ones could. So cost alone does not rule it out.

It was not adopted because it leaves the wrong answer in place. It would refuse the cheater's trade, but the same liars get the same receipt, with the same 22 holders, for a trade whose shares are all valid.

A cheaper way was only considered: a victim proves its share bad, and that vetoes the trade. But 21 liars and 22 honest holders are a quorum before a slow victim is heard, and nobody may wait for it.

**Tests.** Two are expected to fail. `TestATradeIsSavedOnlyWithAQuorumOfValidShares` prints `a trade with two valid shares of four was saved`. `TestAnHonestTradeIsSavedOnlyWithAQuorumOfHolders` plays the second run above, and prints `a trade with two holders of four was saved`.
In `TestVictimsServeATradeThatLiarsSignedFor`, four of seven shares are spoilt, and two victims and one other dealer serve the trade. The promise check excuses only the liars' own signatures, so its verdicts on B1, B9 and P9 hold for honest dealers alone.

**Cost.** None.

**Attempts to break it.** The finder reached the same argument independently.
