# 2. Lying standbys hung every dealer's fetcher for good

**Status: fixed.**

**Found by.** An independent review of links and catch-up, at 1724c7b.

**How it showed.** A review set 537 standbys' keys against real dealer processes. A dealer hears 16 accusations at a time and gives each a minute, so the standbys could have a hearing run out just as its request became late. In the first round of attack, 3 of 3 dealers stopped fetching for good, and ignored SIGTERM. No dealer lied.

**Cause.** `Scheduler.Step` reported a search as exhausted although its caller had just dropped it, if the search had a `Wait` and its request became late in that same step. `Fetcher.finish` then sent on a nil channel while it held the fetcher's lock.

**Fix.** `Step` skips a search that is over.

**Tests.** `TestGivingUpAsARequestBecomesLateHangsNothing` printed `Get never returned; the fetcher's lock is free: false` without the fix. `TestEverySearchEndsExactlyOnce` adds, drops and answers searches at random, and printed `a search that was over is reported as exhausted`.

`TestStandbysCannotHangADealer` is the attack on real processes, and is part of `make test-mob`. Without the fix it printed `after round 1, 3 of 3 dealers fetch nothing any more` and `[chan send (nil chan)]`. With it, four rounds hung nobody. The attack's own code had once panicked, when a caller that was no dealer asked one of its standbys for blocks. That is the gateway, which asks a random node of genesis after every seventh failed poll, and one dealer is down in this scene. A run that noted the callers of all standbys saw the gateway among them. The attack now allows for it.

**Cost.** None.

**Attempts to break it.** An independent review ran 10,000 searches of every kind through a real fetcher under the race detector, in simulated time, with callers that give up and peers that fail, lie or stall at the moments when requests become late. Every search ended, and nothing was left in the window. `TestEverySearchEndsExactlyOnce` failed with the fix taken out. The attack on real processes was not run again.
