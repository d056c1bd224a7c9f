# 37. `handovers` and `statement` passed a part for the whole

**Status: fixed.**

**Found by.** An independent review of what clients and gateways believe, and an independent review of reading, settlement and the commands, both at 1724c7b.

**How it showed.** A node that lied, or had only missed a handover, said that epoch 1 was the latest. `sealed handovers` printed that one and exited with 0, while epoch 3 sat. And `examples/statement` netted only what its grant covered: a member who was owed 0.28 was shown to owe 0.07.

**Cause.** `handovers` asked only that node for the end. `Settle` passes over positions that no grant covers, as it should, and the example did not look for the gaps.

**Fix.** `handovers` first asks the dealers who sits. It fails if the node stops short or leads to another committee, and says so if the end is unknown. The statement names every gap and exits with 1. A first attempt missed a gap after the last trade that it could read, so the SDK now has `Member.End`, which gives the ledger's proven end.

**Tests.** `TestANodeCannotEndTheHandoversEarly`, and `stale-handovers.txt` and `partial-statement.txt` in `TestTranscripts`, all on real processes. Without the fix the first printed `epoch 3 sits, but the command ended with error <nil>`, and the statement said nothing of its gap.

**Cost.** One more round of questions for each command.

**Attempts to break it.** An independent review read both commands for a gap that they would miss, at the start, in the middle or at the end, and found none. It ran no attack.
