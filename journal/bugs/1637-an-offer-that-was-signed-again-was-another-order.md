# 1637. An offer did not survive its maker's new key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After the maker's key was replaced, its agent repeated an offer with the retired signature, which nobody can accept. The command signed it anew, and then the taker's repeat under its first key got `replayed`.

**Cause.** The agent returned the stored offer as it was, and the SDKs compared acceptances byte by byte.

**Fix.** The agent signs the stored terms with its present key. An acceptance is known by its kind, its deal and its deadline.

**Cost.** None.

**Test.** `TestAnAgentSignsARepeatedOfferWithItsPresentKey` and `TestAnOfferThatItsMakerSignsAgainIsTheSameOrder`.
