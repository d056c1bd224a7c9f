# 631. A kill left an epoch's keys in a device's free blocks

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control. e4252846 has the same code.

**How it showed.** A dealer was killed as it took its seat. Three handovers later its ext4 volume still had that epoch's voting, delivery and re-sharing keys, and the last of those gives its share.

**Cause.** A file of secrets was replaced by a rename, and the old one was overwritten through an open descriptor once the folder was synced. A kill during that sync freed its blocks as they were.

**Fix.** The two files exchange their names, so the old one is the draft until it is overwritten. Drafts were already shredded with their epoch, by the next write, or for the key file at the next start. The folder is now synced first, since a loss of power could undo the exchange.

A tester of this fix found kills clean, but 3 of 16 losses of power left a share in free blocks: the draft's bytes had reached the device, and its inode had not. On Linux a secret's draft is now synced with zeros first.

Only Linux has the exchange, and NFS lacks it. There the rename stays. Flash and file systems that copy on write keep old blocks in any case.

**Cost.** One more sync and one removal for each write of a secret, so an offer waits for two more syncs. Simulated disks do not show that, and it was not measured.

**Tests.** `TestTheNextWriteErasesWhatAKillLeftOfAReplacedSecret` and `TestASecretGoesOnlyIntoBlocksThatItsFileDurablyOwns` failed before the fix. Simulated disks do not exchange, so no test cuts the power across one. On processes and ext4, 20 kills and 30 losses of power then lost no key, and left none behind.
