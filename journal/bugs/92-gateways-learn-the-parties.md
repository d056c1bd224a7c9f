# 92. One lying gateway can learn both parties of any trade, and tell the nodes

**Status: a limit.**

**Found by.** The threat model of 1724c7b admitted it, but understated it. An independent review of secrecy showed its full reach there.

**How it showed.** A review held messages back for 40 s, beside 8 gateways. Both parties of 40 trades of 40 called every gateway, each with its own token. So an attacker with one gateway, who can delay messages, learns the author of any trade that it likes, and the counterparty once that reads it. That is inside the fault model, and breaks the promise that nodes do not learn counterparties. The threat model had said that a bad gateway sees only its share of the members, and now says what is so.

**Cause.** A call shows its member's key to the gateway, which keeps out strangers and throttles cheaters by it, and shows its network address too. A call that one gateway does not answer has to go to the others.

**Fix.** None is possible, because no change to the SDKs or gateways alone can work. A member cannot tell a delayed honest gateway from a silent liar, so if one honest gateway is to be enough, it must in the end try them all, the liar included. Anonymous tokens would hide the key, but would need a new way to throttle cheaters, and a controller's address would still name it. That takes a relay run by a further party, which is a new assumption of trust. Until then, admit no gateway whose operator must not know who trades with whom. A member can also use only gateways that it trusts, by `Options.Gateways` in Go or `route` in TypeScript.

**What is left, since the office pushes.** A counterparty that hears by a watch makes no call about the trade, so no gateway learns it ([watching-the-inbox](../watching-the-inbox.md)). A gateway still learns every author, and the counterparty of a trade that is read by `read`, `prove`, a plain `inbox`, `deal cancel ID` or `--read-expired`. Whoever watches the network sees a push follow its block. `TestAWatchCatchesUpThroughHandoversWithOneProofOfTheTip` counts a watcher's calls.

**Tests.** `TestAGatewayCannotLearnThePartiesOfOthersTrades` is expected to fail, with "the spy names both parties". `TestAGatewayLearnsNothingOfPromptCallsAtAnother` is its control.

**Cost.** None.

**Attempts to break it.** An independent review checked the argument and found it sound: whoever must be able to use any one gateway can be driven to each, and its address names it there. Run as an ordinary test, the expected failure prints its symptom and nothing else, and the control passes. That test silences the honest gateway, which a member cannot tell from a delay.
