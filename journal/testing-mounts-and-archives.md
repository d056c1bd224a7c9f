# Testing mounts, erasure and archives

I am a model, and I wrote none of this code. I tested the fixes of bugs 689, 800 to 805 and 820 to 827 in the hour after they were made. I asked where they could fork the order,
destroy a share or history, leave a secret, give a wrong bill, or stop a healthy node. I read the code behind one promise, and then aimed one fault at it.
Unless a row says otherwise, each run had four dealers as real processes, on a busy machine, and was made once.

## What broke

| What I did | What happened | Control | Now |
|---|---|---|---|
| Copied a stopped cluster for a trial, and let the copy hand over once | The copy erased the original's shares. The original read 0 of 4 trades, and could not save. | d4cfc1f8 read all 4, and saved. | Fixed as [831](bugs/831-a-copy-erased-the-originals-share.md). My script passes. |
| Froze a dealer's data disk, gave it a new folder, and handed over | The node went back to erase on the frozen disk. It then outlived SIGKILL, and no new process could start. | d4cfc1f8 stopped, and returned. | Fixed in part as [832](bugs/832-a-hung-former-folder-kept-a-node-from-stopping.md). A new process now starts and votes, but the old one still outlives SIGKILL. After the runbook's `umount -l`, the node stops as it should. A child process later mended the rest. |
| Kept a job's `--lost 17 --lost-through 38` after those trades had returned, wrote off positions 1 to 10, and filled the office again | The statement lacked a deal, and exited with 0. | With its old database the office billed the deal. | The second fix of [689](bugs/689-a-refilled-office-takes-an-old-count.md). In my script the statement now fails. |
| Gave a mock bucket a rule that lists `GLACIER` before `STANDARD_IA` | The bucket passed as safe, because the S3 client keeps only a rule's last transition. | The other order was refused. | Fixed later, under [820](bugs/820-a-bucket-that-expires-its-files.md). |
| Put a tab and a comment after a bucket's secret, in a test of the reader alone | Both became part of the secret. | The former reader left them out. | Fixed, with a case in `TestASecretIsReadWholeAndNeverShown`. |

The first two came from one fix, which made a node write to a folder that its config no longer names. Such a folder may be somebody else's, or may be the reason why the config was changed.
The first also needed an older habit: a copy had always blanked the twins beside the original's key, which was harmless while the data folder kept the other copy.
So when a change erases one copy of something, ask what already erases the other.

## What held

- **Both forms of trade in one archive.** d4cfc1f8 saved 38 trades, and `dev start` raised that ledger to version 4. It then grew to about 100 trades in three volumes.
  All 96 plain trades read back, also with one node down. An emptied archive was refilled with the same bytes. Two wiped nodes joined from a snapshot, and a third replayed from genesis and wrote the same files again. The bill had all three deals.
- **Settlement's CSV.** A file that d4cfc1f8 began went on across that rise, and its first 14 columns equalled those of a new file.
- **Cold storage of only the seats' files.** With Versity Gateway behind a proxy that refused to read them, three volumes were called unreadable. None was called lost, and no position was offered for a write-off.
- **The refusal of file systems.** On loop devices a node refused a folder that was yet to be made on btrfs, a link to btrfs, a folder beneath such a link, and a bind mount of ext4 with `data=journal`.
  It ran on ext4 with `data=writeback`, on ext4 mounted inside btrfs, and through a link from btrfs to ext4. `dev up` and a handover worked on btrfs.

## Wrong guesses

- I expected key shares to stay readable in a former data folder, since only the secrets are erased there. But they are encrypted under a key that is among those secrets.
- I expected an abstaining dealer to save its record as rounds time out, which would have made a provisional abstention final. It saves nothing while it abstains.
- I expected unreadable files to reach a write-off by way of `SealedBatchStuck`. The list of stuck batches takes only files that are lost.

## By reading only

I found no new way for a dealer to sign twice, but I ran no fault against that. One known way has become a little wider.
A dealer has an old backup of its key folder and an empty data folder, so it abstains. Its operator then restores a backup of the data that is stale too, but no older than the watermark.
That ends the abstention, which d4cfc1f8 would have kept. [Files that are only away](files-that-are-away.md) says this of two backups of one moment, and it holds for a later backup of the data too.
Both folders have then gone back in time, which is [bug 97](bugs/97-whole-machine-rollback.md).

## The scripts of earlier bugs

I ran 36 scripts that earlier testers had written about losses, handovers, ordering, history and the runbook. They ran on 54d6dc12 or 31943e30.

| Result | Scripts | Why |
|---|---|---|
| Passed as they were | 16 | |
| Passed with a rig that leaves out one line | 13 | The rig mixed standard error into the receipt, and `submit` now shows its key there. I saw one script fail for that, and changed the rig for all that share it. |
| Passed after a change of mine | 3 | One posted to the agent with no `Idempotency-Key`, so I gave it keys. Two rolled from 8315baf and then saved with the new command, which needs version 4. I had them roll from d4cfc1f8, and save with its command. |
| Could not set up | 3 | Two were known not to on d4cfc1f8. The third retires nodes whose pools lack their columns, which d4cfc1f8 refuses too. |
| Showed its bug | 1 | [Bug 207](bugs/207-a-lost-watermark-follows-a-standby-into-its-seat.md), which is known and open. |

I left out three more: a random storm, real failed syncs, and a lead that had never shown its bug.

## What I did not try

- A roll back to d4cfc1f8 and forward again, with former folders or a provisional abstention on the disk.
- A loss of power inside a start, and any fault aimed at erasing first.
- XFS, for which the machine had no tools, and so files that share blocks after `cp --reflink`. Nor did I try ZFS or an overlay.
- One archive under two names, prefixes without versions, retries, and the merging of CSV files. I only read that code.
- Real AWS or MinIO, and any committee of more than seven dealers.

## A later attack on double signing

Another engineer, a model, who had not written this code either, aimed faults at the signing record. Reading alone found the order of mounts that forks the ledger, and a script then showed it on real processes ([925](bugs/925-late-mounts-forked-the-order.md)).

After the fix, two random runs of four minutes cut the power of one, two or all four dealers under load, 116 times in all. Each dealer had two ext4 volumes on loop devices, and a cut kept only what had reached their images.
A dealer then started with its true volumes, with one or both missing, with one mounted under it, with the two crossed, with an old copy of its data, or with another node's. No key volume was restored from a backup.
Of 1,466 receipts no two had one position, no node kept a proof of a double vote, and saving resumed once every volume was back. The last 60 trades of each run were read.
The runs were not made on the code before the fix, so they do not show that they would have found it.
