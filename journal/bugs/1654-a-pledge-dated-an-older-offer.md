# 1654. A pledge dated an older offer past the loss of its acceptance

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The command signed an offer, whose acceptance was written off. The controller then repeated the offer at the agent, which later called it `lapsed`.

**Cause.** The agent took the pledge's block for the time of making. But the command, the SDKs and earlier builds sign the same deal with no pledge.

**Fix.** The time of making is only what no signer can undercut. That is ten minutes before a dated key's time, or the pledge's block if the expiry follows from that. Any other offer has none.

The agent's limit on how long an offer stays open would give those a time too, but the command is not held to it.

**Cost.** After a write-off, an unaccepted offer with its own expiry under a key with no time is `unknown` until the trades return. So is one whose key is dated within ten minutes after a lost trade.

**Test.** `TestAPledgeDoesNotDateAnOfferThatMayBeOlder`.
