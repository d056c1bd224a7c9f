# 1202. Salvage believed a branch that retired keys had forged

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. It was shown on real stores and archives, and not on real processes.

**How it showed.** The honest folders lacked one early block, as they do once nodes have dropped old history. One more folder had a branch from that block on, sealed by the voting keys of that epoch and longer than the true order.
With no receipt, salvage printed none of the ledger's trades and exited 0. Without that folder it failed at the gap.

**Cause.** It looked for a fork only among blocks that follow the chain so far. Once the chain had taken the false turn, no true block followed it, so all of them were passed over as damage.

**Fix.** Any two different blocks of one height stop the run, and the error names their folders. Damage fails a checksum before that, so only a lie or a fork gets so far.
A run that `--to` ends before the honest folders begin is still guarded by its receipts alone.

**Tests.** `TestRetiredKeysCannotFillAGapWithALongerBranch`.
