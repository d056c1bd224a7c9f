# 1575. Sound titles and columns were refused

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The new reader refused files that 0.4.0 billed rightly, under every option: a title such as `Account,54321,Meter,987`, a column such as `export_price_per_kwh` or `received`, and `"1,250"` beside `6.0` with `--decimal point`. It also refused one reading that was sent twice with its time spelled in two ways.

**Cause.** Titles and columns were judged by their shapes alone, before the rest of the file was known. Rows were compared as text.

**Fix.** They are judged once the rows are known. A title is a reading if it fits the header's columns, and a doubt if it has a time of day or names one of the file's members. An opposite flow must name a unit or head numbers, and be no price. Mixed marks are taken with `--decimal` and `--confirm columns`. Repeats are compared by what they mean.

**Cost.** A row above the header passes for a title if its cells are also out of order, its time is only a day, and its member has no other row. Mixed marks need one more option than in 0.4.0, since `1,250` may be a slip for `1.250`.

**Test.** `TestEveryDialectGivesTheTruth` and `TestWhatOnlyLooksLikeASlipIsTakenOnceConfirmed`.
