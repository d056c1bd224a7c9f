# 60. Padded answers shut out readers on modest links

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b.

**How it showed.** A review had five liars in 16 seats answer each query with 10 MiB. On a link of 5 Mbit/s, five reads in five of a trade of 2 KB failed.

**Cause.** A gateway relayed up to 26 MiB in answer to a query whose honest answers have under a kilobyte each. The client's call ends after 15 s, the honest answers were lost with it, and the next attempt met the same liars.

**Fix.** The gateway empties an answer that is larger than an honest one to that query can be, and returns once it has 128 KiB for a single trade, unless columns were asked for.

That first fix left the bound high, because a dealer whose root was forged sent 22 texts at once, and the gateway knew no sizes. Each liar could still send 67 KB on the first rung, 0.5 MB on the second, to which any liar can push a read, and 4 MB in place of columns. Now such a dealer sends only as many pieces or runs as fit in about the largest single text, and one column at a time, for which the reader asks again. A query for columns gives their size. A liar's answer is then at most 7 KB, 30 KB, or one column of that batch. So 21 liars add under 1 MB to the first two rungs, and about as much as the batch itself to each round of columns.

**Tests.** `TestPaddedAnswersCannotStopAReaderOnAModestLink`, which without the first fix printed `on 5 Mbit/s, 5 of 5 reads of a trade of 2 KB failed`. `TestPaddingWithinTheLimitCannotStopAReaderOnASlowLink` and `TestLiarsCanPadNoRungBeyondASlowLink` hold a read to what 1 Mbit/s carries in 30 s. The second covers forged roots and settlement, where reads now took at most 1.3 MB. Without the second fix both printed `the liars had the reader sent`. `TestColumnsAreLentOneAtATime` and `TestTypeScriptTakesColumnsOneAtATime` have each reader ask again, beside liars who lend columns and deny the trade each time. `TestPaddedColumnsComeInResponsesOfBoundedSize` checks the budget for columns. `TestAnHonestAnswerIsWithinItsQuerysBound` assumed 22 texts in an answer. It now checks the bound for every size of committee and of trade, and for columns too.

**Cost.** A query for columns has 12 more bytes. If a gateway forged a batch's roots and fewer than 22 other honest dealers answer, a read takes more calls: six for an entry in the worst case tested. Each can wait 3 s for dealers that are silent. A read of a large trade that has reached the second rung takes up to five calls where it took one.

**Attempts to break it.** An independent review looked, by reading only, for an honest answer above the bound, and for a reader that an emptied answer would stop, in Go or in TypeScript. It found neither.

An independent review found that the second fix had caused a delay. Dealers with forged roots had room for one piece or run of a large trade, and some gave the same. So 22 honest dealers no longer completed a rung, and the reader heard out 21 liars one by one: up to 48 queries of 3 s each, in both SDKs. Three changes mend that. Such a dealer now works out the bare piece of its own seat. A reader goes on to columns once everybody has had time and only runs are lacking. And a dealer that never acknowledged a batch is no longer asked last for lacking its key shares. The attack that is kept as a test cost 24 such queries and now costs 4, or 8 if the liars fill each response with padding. They were counted, and not timed on real nodes. The tests are `TestLiarsCannotOutlastAReadThatLacksLentRuns`, `TestTypeScriptGoesOnToColumnsWhenItLacksLentRuns` and `TestBarePiecesSufficeWhateverRootsWereForged`. Without the mends they printed `the read waited for` and `a trade of 65536 bytes took 3 queries`.

The review also read sound and malformed trades of four sizes from forged batches, at every size of committee from 4 to 64 in Go and at nine of them in TypeScript. No honest answer was above its bound. It found the new `TestAnHonestAnswerIsWithinItsQuerysBound` as strict as the old: its path is one hash shorter, and is still the longest that a batch can have. The gateway's tests of padding keep their limits.

A second reader attacked those mends with a random search over what 21 liars send and when, at 64 seats with exactly 22 honest dealers, 1 to 21 forged roots, and sound and malformed trades of 64 KB. No read failed, and none gave a wrong verdict. But liars who knew the rule made a read wait for 14 queries, or 42 s, where `sealed read` gives up after 30 s. They needed only two or three forged roots. A reader left a rung only after a short response, so they filled each one at the last moment: with 2, 4 and 8 answers for one lacking key share, and with 128 KiB of padding for one lacking run.

Two changes mend that, in both SDKs. A query for runs now says which the reader has, and a lender is asked again as it is for columns, so the honest dealers complete that rung. And once key shares have taken 2 s, a full response is followed by a query to all the rest. Without them, `TestLiarsCannotOutlastAReadByFillingEachResponse` and `TestTypeScriptOutlastsLiarsWhoFillEachResponse` printed `the read waited for 6 queries` for each rung. Asking lenders again at any time would let liars lend one run over and over, and have 4.2 MB sent (`TestLiarsCannotPadAReadByLendingOneRun`), so that waits until at most 8 runs are lacking. The cost is 8 bytes in a query for runs, up to 8 more responses of 128 KiB or so, and up to 42 answers with key shares where a slow read asked for a few.

In about 8,000 reads after that, the same search found at most 8 waits and at most 2.9 MB, with no failure and no wrong verdict. That is no proof of a bound. The search ran against the Go reader and a model of the gateway, in which every dealer that is up answers each query that it is open to. Nothing was timed on real nodes or under load. An independent tester read these two changes in both SDKs, for a rung that never ends or a lender that is asked again without having brought a run, and found neither. That reader made no new attack.
