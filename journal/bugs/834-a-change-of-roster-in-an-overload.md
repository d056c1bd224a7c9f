# 834. A change of roster in an overload halves saving for ten seconds

**Status: open.**

**Found by.** The scene `twice-no-roster` of `make test-collapse`, in the first whole run of the tests on version 4. It is a regression from d4cfc1f8, where a change of roster ended no trade in flight.

**How it shows.** The load is twice the capacity, the authority changes the roster twice, and newcomers download it. The worst 10 s had 48 and 49% of the capacity, where P49 wants 80%. From ten seconds after the change it had 95%. No trade is lost or doubled.

**Cause.** A trade counts only under the roster that its split names, so a change ends every trade in flight, and the links have carried those for nothing. When an overload begins, a gateway lets in several seconds of work, and the newcomers' downloads lengthen that queue.
[scenes-with-no-roster](../scenes-with-no-roster.md#which-part-costs-what) has each part's share.

**Not built.** The loss is the work in flight, so the cure is to keep that short in an overload, which is a change of the gateway's admission. A gateway could also deal less once a roster has been delivered to it, since the decree follows.

**Tests.** `TestAChangeOfRosterWastesNoTradeThatWasDealt` is expected to fail. The scene keeps its limit, and fails `make test-collapse`. `make test` expects that miss, and requires that saving has recovered after it.
