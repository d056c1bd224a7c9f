# 1573. A replaced controller never rejoined the example market

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A house that had lost its key waited for ever for the market's welcome.

**Cause.** The welcome's key named only the house, so its repeat was the first trade, which only the lost key could read.

**Fix.** The welcome's key names the letter that it answers, and the token follows from that letter's author's key.

**Cost.** Each letter to the market now gets an answer.

**Test.** `TestANewKeyGetsAWelcomeAndATokenOfItsOwn`.
