# 1502. A grant could not give its audit keys back once the ledger was lost

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The holders had lost the audit keys, and two of four dealers their disks. The office still settled every trade, but `export-audit-keys` failed for want of a quorum, so salvage opened nothing. A revoked grant gave nothing even with a quorum.

**Cause.** `AuditSecrets` went only by the registry of a proven tip, though a box proves itself. A registry also forgets the boxes of a revoked grant.

**Fix.** `AuditSecrets` falls back on the latest sealed registry, and always opens the boxes of genesis. If that leaves a key out, the command searches the decrees at the nodes. `salvage --profile` opens the boxes in the history itself, and so needs no process at all.

**Cost.** With no quorum, the export first waits out the usual attempts to prove the tip, and cannot rule out a later key. Salvage names such a key when it meets one. `--profile` takes one more pass over the blocks. A revoked grantee gains nothing new, since decrees are public.

**Test.** `TestAGrantGivesUpItsAuditKeysWithNoQuorum`, `TestAGrantsHolderGivesEveryAuditKeyThatWasEverSealedToIt`, and the transcript `audit_key.txt`.
