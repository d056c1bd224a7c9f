# 803. Erased secrets stayed on btrfs, and on ext4 with `data=journal`

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** Three handovers later, the whole `secrets-1` of four dealers of four was in the volume's bytes.

**Cause.** Erasure overwrites a file, and those file systems write the zeros to another place.

**Fix.** A node [refuses such a file system](../unerasable-file-systems.md) unless `allow_unerasable_secrets` is set.

**Tests.** `TestANodeRefusesAPlaceWhereSecretsCannotBeErased`, `TestAFolderThatIsYetToBeMadeIsJudgedByTheOneAbove` and `TestOnlyAConfigThatNeedsItIsAllowedUnerasableSecrets`. They mount nothing. The journal's entry lists the real file systems that were tried.
