# 42. A liar turns one lost key file into a halt for good

**Status: open.**

**How it showed.** In a review, one sitting dealer of four lost its key file and nothing else. It still voted. The liar asked for a refresh, and fell silent once that had closed. No block was ever made again, so the operator's reset could not be ordered. A draw that seats that node again has the same effect. At 64 seats it takes 21 silent dealers beside the one that is locked out.

**Cause.** A dealer without its node key cannot offer, and a seat that has not offered votes with its node key. So any liar can have a working voting key replaced by the one key that its dealer has lost.

**Fix.** One was built, and undone. A sitting dealer kept a spare of its node key with its epoch's secrets, and voted with that as a late winner. That ended the halt in the review's case, but it gave the node key to whoever copied the data folder: see below.

Two other designs were rejected. To let a seat keep its voting key through a refresh would let one copy of a dealer vote in later committees, even after a rekey. To let the operator's key name a voting key off the ledger would change the seal for every verifier.

Two are left to try, and neither has been built.

- *A spare that cannot rekey.* Each rekey would name a second key, with which a late winner votes and which signs nothing else. Only that one would have a spare.
- *A sealed spare.* The spare would be encrypted under a secret that the key file holds and that the operator's key can derive, so that a reset file opens it.

Either spare must lie in a file that is not erased with an epoch.

**Tests.** `TestARefreshTurnsNoLostKeyFileIntoAHaltForGood` and `TestADrawTurnsNoLostKeyFileIntoAHaltForGood` run whole nodes. They are expected to fail, with `ten minutes after the reset nothing is saved`. Their control is `TestAResetCuresALostKeyFileBesideASilentLiar`. `TestACopyOfADataFolderWinsNoLaterShare` holds any later fix to what the first one broke.

**Cost.** None.

**Attempts to break it.** An independent review broke the fix that was built, and undid it.

- A thief copied one data folder of four, and no key file. With the spare it offered its own keys for that seat in a refresh, and was dealt the seat's next share. One data folder of the next epoch then gave it the vault key. `TestACopyOfADataFolderWinsNoLaterShare` printed `one data folder of each epoch gives the vault key` with the spare, and passes without it. The counting rule allows this, since any copy exposes a node, and the true node raises its alarm. But a snapshot or a discarded disk is the likeliest copy, and a lost vault key is worse than a halt.
- The lab's search of the disks had been changed to allow the spare. That was less strict, since it had allowed a node key in the data folder only to a late winner, which has no share. It is as it was again.
- By reading, the fix was also incomplete. The spare was erased with its epoch before the next epoch's secrets were saved, so a crash between the two, which the attacker may cause, brought the halt back.

A second review searched the code and the documents for what the fix had added. The secrets file's format and the lab's search are exactly as they were before it. One line of the changelog still announced the spare, and is removed.
