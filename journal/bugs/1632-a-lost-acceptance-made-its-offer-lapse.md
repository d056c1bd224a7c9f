# 1632. An acceptance that was written off made its offer lapse

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An acceptance was written off before the office had read it, and the maker's agent said `lapsed`.

**Cause.** The office's answer did not say that it lacked trades.

**Fix.** The answer gives the times of the trades that the office lacks, and an offer that may have been open then is `unknown`. For an office of 0.4.0 the member asks the ledger whether anything is written off. A watch still errs ([1648](1648-a-watch-does-not-know-what-its-office-lacks.md)).

**Cost.** An offer holds no time of making. So while the office lacks a trade, every later offer is `unknown` unless the asker knows that time, as an agent does of its own.

**Test.** `TestAnOfferDoesNotLapseAtAnOfficeThatLacksATradeOfItsLife`.
