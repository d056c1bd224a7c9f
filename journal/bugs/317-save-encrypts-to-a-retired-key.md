# 317. `Prepare` and `Save` encrypt to a retired key

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** A program that kept an address, and called neither `Resolve` nor `Binds`, sent its trade to a stolen key with no error. So did `Submit`, with or without an outbox.

**Cause.** `Save` asked for no roster. TypeScript's `save` always has.

**First fix.** `Save` proves the roster in force first, unless a proof or a new trade's receipt has shown it within the `Patience`. One call asks for all the members of a `Ledger`. The proof is part of the first attempt that gets one: as a call of its own it met a silent gateway twice, and a controller waited 1.28 s where 1 s is allowed. A gateway that can prove no tip says if the dealers' disks are full, since the member then sends no trade to learn that by. For a while each retry proved the tip again, which added load in an overload (`TestASaveThatIsShedProvesTheTipOnce`).

**What that left.** A `Ledger` that `Connect` was given no roster for, and that has resolved no name, is not guarded. `Open` always has one. Guarding it too was built, and undone: its first trade then waits for a roster of up to 4 MB, and it changed what five tests of stolen committees exercise.

**Cost.** A proof of the tip for a `Ledger` that has been idle for a second. None after `Resolve`, or under steady load.

**Fix.** From version 4 [a split names its roster](../order-keys.md), and counts only under that one. A `Ledger` with no roster fetches the one that its header names before it saves. The proofs of the tip before each save are gone.

**Tests.** `TestSaveEncryptsNothingToARetiredKey`, `TestALedgerWithNoRosterEncryptsNothingToARetiredKey`, `TestASplitForARetiredKeyIsNeverSaved` and `TestCallsOfASave`.
