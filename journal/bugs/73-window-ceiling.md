# 73. A node that rebuilt every column on a busy machine missed its bound

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of links and catch-up confirmed it there.

**How it showed.** `TestCatchingUpOverAnyLink` left out one scenario: a node with no pool mate, at the peak, whose messages take up to 200 ms longer. A review put it back, and it missed F3's time on the fastest link.

**Cause.** The window's ceiling of 16 MiB a round trip was barely more than such a node needs to keep up.

**Fix.** The ceiling is 32 MiB, and the simulator leaves the scenario out no longer.

**Tests.** `TestRebuildingEveryColumnOnABusyMachine` printed `after 23.157894736s the node has 205 of 217 blocks, and the columns of 160` without the fix. `TestCatchingUpOverAnyLink` passes with the scenario beside every kind of liar, on the eight seeds of `make test-seeds`.

**Cost.** A node that is far behind on a fast link may have 16 MiB more in flight. The effect on live trades under load was not measured.

**Attempts to break it.** An independent review ran this scenario beside 21 liars that are late by 0.8 to 3.9 s with all, half or an eighth of their answers. At the peak every run met F3. At 500 trades a second some did not, which came from the fix for [bug 72](72-narrow-links.md) and is mended there. The only change to `TestCatchingUpOverAnyLink` is that an exemption is gone.
