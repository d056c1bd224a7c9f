# 60. Padded answers shut out readers on modest links

**Status: fixed in part.**

**How it showed.** A review had five liars in 16 seats answer each query with 10 MiB. On a link of 5 Mbit/s, five reads in five of a trade of 2 KB failed.

**Cause.** A gateway relayed up to 26 MiB in answer to a query whose honest answers have under a kilobyte each. The client's call ends after 15 s, the honest answers were lost with it, and the next attempt met the same liars.

**Fix.** The gateway empties an answer that is larger than an honest one to that query can be, and returns once it has 128 KiB for a single trade, unless columns were asked for.

The gateway does not know the size of the trade or of its neighbours, so the bound is that of the largest. Each liar can still send 67 KB on the first rung, 0.5 MB on the second, to which any liar can push a read, and 4 MB in place of columns. With 21 liars that is about 12 MB on the second rung, which a link under about 3 Mbit/s cannot carry in 30 s. That part is open, and no fix has been tried. The reader would have to tell the gateway the size to expect, and learn the neighbours' sizes first.

**Tests.** `TestPaddedAnswersCannotStopAReaderOnAModestLink`, which without the fix printed `on 5 Mbit/s, 5 of 5 reads of a trade of 2 KB failed`. `TestAnHonestAnswerIsWithinItsQuerysBound` checks the bound at every size of committee, and `TestPaddedColumnsComeInResponsesOfBoundedSize` the budget for columns. In `TestPaddingWithinTheLimitCannotStopAReaderOnASlowLink`, the case of proven pieces is expected to fail.

**Cost.** A read of a large trade that has reached the second rung takes up to five calls where it took one.

**Attempts to break it.** An independent review looked, by reading only, for an honest answer above the bound, and for a reader that an emptied answer would stop, in Go or in TypeScript. It found neither.
