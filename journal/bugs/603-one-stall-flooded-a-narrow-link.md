# 603. One stall of the dealers' disks flooded a narrow link for over a minute

**Status: fixed.**

**Found by.** An independent tester, a model, who attacked [the allowance for disks](../slow-disks.md). It is not in e4252846.

**How it showed.** Gateways' links carried half of the load, and the dealers' disks stood still for 5 s. For the next minute, under half as many trades were saved as by e4252846.

**Cause.** A write of 5 s earned an allowance of 19 s at once, which took 76 s to fade. The gateway put its link's queue down to the disks, and took on so much that members timed out and sent their trades again.

**Fix.** The gateway keeps no allowance beyond the dealers' word. A dealer tells of no write longer than an eighth of the time that it has lately spent in slow ones. So one stall earns 1.5 s, and disks that stay slow earn as much as before.

These are receipts a second, for each 5 s from the stall on, at twice the capacity. Each is one run of four real dealers, 500 clients, and two gateways with links of 6 Mbit/s.

| Build | Receipts | Trades dealt for each receipt |
|---|---|---|
| e4252846 | 5, 157, 160, 142, 126, 178, 152, 162 | 1.01 |
| 06bf5d80 | 2, 37, 80, 51, 34, 77, 45, 135 | 1.53 |
| No fading at the gateway, alone | 2, 46, 37, 136, 146, 181, 219, 163 | 1.08 |
| **Both changes** | 3, 112, 171, 170, 153, 155, 161, 151 | 1.01 |

With two stalls in a row, 10 s into the overload, the next 45 s had 155 a second, against 157 in e4252846. But 9% of that run's trades were still unsaved when the load's time was up, against none, and that was not traced.

**Cost.** Disks that turn slow for good get their whole allowance only after eight times a write's time, and trades may be refused until then.

**Tests.** The allowance [has since been removed](../own-queue.md). `TestANarrowLinkHasLittleInFlightThroughStalls` and `make test-collapse SCENE=stall` guard what replaced it.
