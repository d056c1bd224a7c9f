# 229. A quiet gateway refused a small burst after a hiccup

**Status: fixed.**

**Found by.** Reading, after a test of 300 trades had twice had one refused on a crowded machine.

**How it showed.** In the window's model, a gateway that had been idle was offered 500 trades a second, while its dealers were slow for 1.5 s. It refused 390 of 1,250, though the dealers could carry 5,000 a second.

**Cause.** A congestion begins when the late work is twice what the dealers have lately answered within the target. A quiet gateway's rate is only its load, so any burst was that.

**Fix.** If the rate would not have filled the least window when trades were last prompt, it takes 1,024 late trades, or an age of 2 s. A gateway with over about 120 trades a second behaves as before.

**Tests.** `TestAQuietGatewayTakesASmallBurstThroughAHiccup` fails without the fix. `TestAQuietGatewayStillMeetsAnOverload` bounds its cost.
