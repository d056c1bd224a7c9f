# 255. In its first second a fast link passed for a narrow one

**Status: fixed.**

**Found by.** `make test-seeds`, in `TestCatchingUpOverAnyLink`, after the cure of bug 235 had changed the simulation's schedule.

**How it shows.** Beside 21 dealers that answer after 250 ms with one block, a returning node fetched no manifest or column for 10 s, on a link twenty times as fast as the ledger grew.

**Cause.** On a narrow link a late answer is taken for a dropped packet, and cuts the window to what keeps up the recent rate. That rate is zero until a second has passed. So the liars' first answers cut a window of 1.5 MB to 32 KiB, although 9 MB had just come through it.
Ranges of blocks that were sized for the old window then each filled the new one, and went from one liar to the next.

**Fix.** The bytes of the present second count too, in judging whether a link is narrow.

| 600 seeds of that scene | Over the limit | Median share of the time allowed |
|---|---|---|
| Before the cure of bug 235 | 9 | 17% |
| With it | 7 | 17% |
| With this fix too | None; the slowest took 27% | 11% |

The first guess was that the survey's new questions were at fault. The first two rows show that they only moved a failure onto one of the test's eight seeds.

**Left.** A link that has carried under 512 KiB by its first late answer still loses its window. A range keeps its size if the window shrinks for a true cause.

**Test.** `TestLateAnswersInTheFirstSecondDoNotShutAFastLinksWindow`.
