# 148. One bad sector in a file with a good twin, or in one that may be ignored, kept a dealer down

**Status: fixed in part.**

**Found by.** An independent tester of operations, on real processes at 9bdd797, with four dealers and one unreadable sector under ext4 on a loop device.

**How it showed.** A sector under one copy of `secrets-N` went bad just before a handover. The dealer erased the good twin, failed on the bad one, and then failed every start with `loading secrets`, in 7 of 9 trials. A bad sector under `key.tip.mark` gave 30 exits or more in 45 s. Each lasted until a file was removed by hand, which breaks P27, and the old secrets were not erased, which breaks P12. Mending any small file that had a bad sector cost one exit.

**Cause.** These files were overwritten with a part of a page. The kernel must read the rest first, so the write failed, and the drive had no chance to remap the sector. A start also insisted on reading the secrets of an epoch that was over.

**Fix.**

- An overwrite with zeros that meets an I/O error is done again in whole sectors.
- If the disk refuses to erase old secrets even so, and on a second try, the node logs an error, removes the file and goes on.
- A start erases the unreadable secrets of an epoch that its own history shows to be over. For any other epoch it still fails and changes nothing, so secrets that may be needed are never taken for absent.
- A block beside the watermark whose write meets an I/O error goes to a new file, which is renamed over the old one. It is durable before the call returns, as it was. The format and the writing of `key.mark` are unchanged.
- A copy of secrets, or its draft, on a sector that cannot be written is replaced by a new file, with that error in the log. This has run only on a simulated disk (`TestANodeGoesOnBesideASectorThatCannotBeWritten`).

These stay open, and the [runbook](../../docs/runbook.md#bad-sector) has their steps.

- One sector takes both copies in the key file, and every start fails. To take the key for lost would turn an error that may pass into a reset. Two cures were weighed and not built. Padding would put the copies in different sectors, but e4252846 takes such a file for damaged, so going back would lock every node out. A second file would be left stale by that build, with a key that nobody erases. The runbook's step brought such a dealer back on real processes.
- A bad sector under an inode fails every start that needs the file, such as the last one of the log.
- If a crash cuts short an erasure that ran ahead of the closing block ([bug 106](106-erasure-waits-for-the-closing-block.md)), the only copy left can be the unreadable one, of an epoch that the history still shows as sitting. Every start then fails. A test shows this on a simulated disk, and it was not seen on real processes. A cure was built that took a twin of zeros as a sign that the erasure had begun. It was taken out, because `TestUnreadableSecretsThatAreStillNeededAreNotTakenForAbsent` failed: a twin that rot has zeroed looks the same.
- A sector that cannot be written either costs one exit when the key file or the spare is replaced, and that exit says that old bytes may remain. Under a draft of those it would fail every start. An unreadable sector at the end of a log in use costs one exit too.

**Tests.** Without the fix, `TestOldBytesAreOverwrittenOnASectorThatCannotBeRead`, `TestABadSectorDoesNotKeepAnEpochFromRetiring`, `TestANodeStartsBesideSecretsThatItCannotEraseAndSaysSo` and `TestABlockIsKeptInSpiteOfABadSector` each failed with `input/output error`. `TestUnreadableSecretsThatAreStillNeededAreNotTakenForAbsent` and `TestABlockThatNoFileWillTakeIsReported` guard what must not change.

These are expected to fail:

- `TestAKeyFileSurvivesABadSector`, for the key file.
- `TestAStoreOpensThoughItsLastFilesInodeIsUnreadable`, for an inode.
- `TestANodeStartsThoughTheOnlyCopyOfItsSecretsIsUnreadable`, for the only good copy of secrets. A fix must still leave that file as it is.

Two parts have no such test. No program can erase a sector that refuses every write, so there is no right behaviour to assert beyond the log's warning, which is tested. And the simulated bad sector is always a file's first, so it cannot lie at the end of a log in use.

With the fix, the tester's scripts gave no exit in six trials on the secrets, and none in 45 s on `key.tip.mark` or `key.locked-1.mark`. With a sector that refused writes too, the dealer came back in all six trials: five logged that the file was not erased, and one exited once. A bad sector in each kind of file of the data folder in turn, the index apart, kept no node down.

**Cost.** None on a sound disk. If a disk refuses every try at an erasure and then recovers, the old secrets stay in its free space, where a restart used to erase them. The log says so.

**Attempts to break it.** An independent tester tried it on real processes at f77fbaa, with four dealers and bad sectors under ext4, and did not break it.

- In eight trials one or both copies of an old epoch's secrets could not be read, at a handover or at a start. The node never exited, and the sectors no longer held the secrets. In two more they could not be written either. The node went on and named each file in its log, and the old bytes stayed on the device.
- In four trials no copy of the sitting epoch's secrets could be read. Each start failed and left the file as it was, and the node had its share again once the error passed.
- In four runs a sector that refused reads and writes stayed bad for 90 handovers in all, with no exit. The file system was never seen to give that sector out again, so what follows when it does was not tried.
- Under load, sectors went bad under the tip and the locked blocks of up to all four dealers, 28 times. Those dealers were then killed, the key's disk lost its power, and often a data folder was rolled back. Of the files, 70 were replaced, and no loss of power changed one that lay on sound sectors. No proof of a double vote appeared, and the record of 1,442 trades was sound. No dealer lied in these runs.
