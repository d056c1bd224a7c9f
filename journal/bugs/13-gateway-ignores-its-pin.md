# 13. A gateway ignored the pin in its own roster

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** A review gave one node the voting keys of epoch 1, which is beyond the fault model, and had it answer a starting gateway first. The gateway turned ready on a false ledger, or exited with `too_old`, although its roster pinned epoch 5.

**Cause.** The gateway never passed its roster's pin to its verifier.

**Fix.** It does so at the start. The search for the tip no longer takes the founders' claims once a later committee is pinned, since their keys are old too. Keys that are newer than the roster still work against a gateway that is starting, and the operators' commands have no roster. Both are newcomers, as in bug 95.

**Tests.** Without the fix, `TestOldVotingKeysDoNotFoolAStartingGateway` printed "the gateway is ready in epoch 2 at block 1099511627776, but the ledger is in epoch 5 at block 28" and "the gateway exited: too_old".

**Cost.** None.

**Attempts to break it.** An independent review read the search for the tip and the following of blocks, for a pinned gateway that is left with the founders or that a liar feeds old true blocks, and found no hole. It ran the gateway's tests, and no new attack.
