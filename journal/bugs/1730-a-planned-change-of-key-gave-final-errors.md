# 1730. A planned change of key gave final errors and worthless offers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** For up to five seconds after the decree `replace-key`, a running agent answered trades with 500 `bad_config`, and the inbox, fates and statements with 422 `unknown_member`. It also gave out offers under the retired key, which got `bad_offer` from their taker. Once new offers needed a pledge on the ledger, those failed with 422 instead, but a repeated offer and an offer to cancel still had the retired key.

**Cause.** The agent looked at its profile only every five seconds, and nothing that answered a caller knew that the profile had a new key. It also closed its port while it started again.

**Fix.** Every error passes one function. If the profile has changed and may cure the error, the caller gets 503, and the change is hurried. A new key can wait days for its decree, and a wrong counterparty has the same code as a retired key, so the mere presence of a new key is not enough: the error stands if a quorum says that the old key is still in force. An offer is given out only after the same proof, whenever the profile has another key, the roster at hand retires the agent's, or the agent has been refused. The port stays open across the change.

**Cost.** Each offer reads the profile, which took 0.28 ms on busy cores. Only between `replace-key` and the decree, an offer or such an error also takes one proof of the tip, and so a repeated offer gets 503 then if the ledger is down. Refusals prompt at most two looks at the profile in a second. An idle connection is still closed at the change, as any HTTP server may do.

**Test.** The scene "keys" of `TestAControllerNeedsOnlyTheAgent`.
