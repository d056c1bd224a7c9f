# 834. A change of roster in an overload halves saving for ten seconds

**Status: open.**

**Found by.** The scene `twice-no-roster` of `make test-collapse`, in the first whole run of the tests on version 4. It is a regression from d4cfc1f8, where a change of roster ended no trade in flight.

**How it shows.** The load is twice the capacity, the authority changes the roster twice, and newcomers download it. The worst 10 s had 48 and 49% of the capacity, where P49 wants 80%. From ten seconds after the change it had 95%. No trade is lost or doubled.

**Cause.** A trade counts only under the roster that its split names, so a change ends every trade in flight, and the links have carried those for nothing. When an overload begins, a gateway lets in several seconds of work, and the newcomers' downloads lengthen that queue.
[scenes-with-no-roster](../scenes-with-no-roster.md#which-part-costs-what) has each part's share.

**Made smaller.** A gateway now [keeps about half a second in flight](../own-queue.md#real-processes) on a narrow link. At half the scene's size, the worst 10 s went from 42% to between 70 and 80%, with the link busy nearly throughout.
What is left is the work in flight at each change, the refusals and downloads that follow it, and the work in flight when the 10 s end. The whole scene's clients need more than eight cores, and it was not measured with them.

**Tried.** A gateway held its answer to an uploaded roster until its batches had been ordered, since the decree follows. [That gave 79% where there had been 74](../scenes-with-no-roster.md#draining-before-a-change-of-roster), and would delay trades in calm, so it stayed out.

**Tests.** `TestAChangeOfRosterWastesNoTradeThatWasDealt` is expected to fail. The scene keeps its limit, and fails `make test-collapse`. `make test` expects that miss, and requires that saving has recovered after it.
