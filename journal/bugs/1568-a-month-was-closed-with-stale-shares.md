# 1568. A month was closed with stale shares

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two deals shared a reading, and one was then cancelled. The other buyer was billed 2,500 Wh of the 5,000 that were delivered, with exit 0.

**Cause.** Only a sentence in the guide asked for the readings to be applied again.

**Fix.** The office lists the deals whose seller made or ended another deal for the same readings after their adjustment. A statement, or corrections, that would name a new closing fail while there are any, and `deal adjust` adjusts them anew even at the same amount. See [the design](../one-meaning.md#stale-shares).

**Cost.** A new closing makes one more call. With 100,000 deals, of which 10,000 were adjusted, that took 0.8 s beside the statement's 0.2 s. A run that lowered nothing leaves no trace, so a deal that comes after it is only a deal whose readings have not been applied.

**Test.** `TestStaleSharesAgreeWithAModel`, `TestWhichRivalsOutdateAShare` and `cmd/sealed/testdata/readings.txt`.
