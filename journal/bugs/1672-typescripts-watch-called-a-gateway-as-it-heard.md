# 1672. TypeScript's watch called a gateway at the moment that it heard

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A member that only watched proved the tip, under its own token, 21 to 53 ms after the block of its first trade in each epoch. For a household that is most trades, so an honest gateway could see whose they were.

**Cause.** The client ignored the handovers that an office sends, and learned a committee from a gateway when a trade needed it. Its cursor had no committee either, so a member that returned named each epoch in which it had a trade.

**Fix.** `Chain` follows the office's steps by their seals, as Go's `PushReader` does, with the same bound on confirmations that bring no trade. The cursor holds its committee.

**Cost.** The check of one seal for each handover. A cursor has some 330 characters, where it had 25.

**Test.** `TestTypeScriptHearsThroughHandoversWithNoCallToAGateway`.
