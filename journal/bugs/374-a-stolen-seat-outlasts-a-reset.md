# 374. A stolen seat outlasts its node's reset

**Status: open.**

**Found by.** An independent reviewer, a model, who held P29 against the runbook.

**How it shows.** After a reset the seat keeps the keys that the thief has, until the next handover. The true node asks for a renewal, which the ledger opens no sooner than 15 minutes after the last attempt.

**Cause.** [Escrow](../escrow.md) rations renewals, so that liars can add no epoch.

**Why it is open.** A renewal opens by a rule of the state machine, which every node applies to every block. Dealers of e4252846 would take a block that opens one sooner for invalid, and old blocks would replay to another state. So the rule can change only with a version 3 of the protocol. No code was tried. A renewal for each reset would also let any operator add epochs at will. A `call-round` evicts the thief at once.

**Tests.** `TestAResetEndsTheKeysOfItsSeat` is expected to fail.
