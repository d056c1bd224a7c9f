# 68. A gateway's heap grew by 0.4 KB a handover

**Status: fixed.**

**Found by.** `make test-flat` showed the growth, which was already known at 1724c7b. The record does not say whose run it was. An independent review of the gateway and the save path narrowed down where to look.

**How it showed.** In `make test-flat`, a real gateway's live heap went from 6,722 KB after 250 handovers to 7,037 KB after 1,000. A review found no such growth on scripted dealers.

**Cause.** That test calls each round by a decree. A gateway limits how often it relays each decree, and kept that allowance until the decree expired, which may take 30 days. Heap profiles of the real gateway showed it as the only part that grew steadily: 43 KB from handover 100 to 250, and 60 KB more by 600. So the growth was for each decree, and rounds that come by the clock did not cause it.

**Fix.** A gateway forgets an allowance once it is full again, since a new one would be the same.

**Tests.** Without the fix, `TestAGatewayForgetsTheDecreesThatItRelayed` printed `it remembers 1000 decrees`. It also checks that a decree which is being replayed is not forgotten. With the fix, 1,000 real handovers were run again, with a heap profile at every 50th. The live heap was 6,822 KB after 250 and 6,884 KB after 1,000, and varied by 200 KB between readings with no trend. The profiles of those two differ by 28 KB, of which 27 KB are the Go runtime's own, such as its records of threads. The allowances explain about 0.2 of the 0.4 KB. The rest of the earlier figure is within that variation, and was not seen again.

**Cost.** None.

**Attempts to break it.** An independent review read the fix for a way to renew a decree's allowance by replays. It found none, since only a full allowance is forgotten. The test failed again with the fix taken out. The 1,000 handovers were not run again.
