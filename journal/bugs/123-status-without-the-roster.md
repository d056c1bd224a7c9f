# 123. `sealed status` said `saving yes` while no gateway had the roster in force

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** A change of members was ordered, and its roster reached no gateway. Every `submit` failed with `stale_roster`. Status exited with 0, the gateway's log was silent, and no alert matched.

**Cause.** Neither the gateway nor the report compared the gateway's roster with the one that the ledger names.

**Fix.** A gateway compares its roster with that of its latest sealed header, so no claim of a node or member can raise the alarm. If it lacks that roster, its status says so and it logs a wait, which raises `SealedWaiting` after two minutes. It stays ready, because it still serves reads, and the trades of members that have the roster. The report prints the roster in force, and says `saving no` unless a ready gateway has it. A lying gateway can claim to have it, but cannot turn the answer to no beside an honest one.

**Tests.** `TestAGatewaySaysWhenItLacksTheRosterInForceAndServesOn`, which includes a rival roster of the same number, and the transcript `undelivered-roster.txt`. Both fail without the fix. `newcomers.txt` passes through this very state, and had expected status to exit with 0 there. It now expects the new answer.

**Cost.** A gateway's status has one more flag.

**Attempts to break it.** An independent tester, on real processes at a62f84e with two gateways, withheld a new roster from both, through a restart and a new round. The tester then gave it to one, stopped that one, gave it to both, and removed a gateway. Status and the console were right in every state, in two runs. `newcomers.txt` is as strict as before, since status names the roster only once all its other checks have passed. It fails without the new check, and also if no gateway counts as ready.
