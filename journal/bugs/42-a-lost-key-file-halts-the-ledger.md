# 42. A liar turns one lost key file into a halt for good

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of keys and the handover confirmed it there.

**How it showed.** In a review, one sitting dealer of four lost its key file and nothing else. It still voted. The liar asked for a refresh, and fell silent once that had closed. No block was ever made again, so the operator's reset could not be ordered. A draw that seats that node again has the same effect. At 64 seats it takes 21 silent dealers beside the one that is locked out.

**Cause.** A dealer without its node key cannot offer, and a seat that has not offered votes with its node key. So any liar can have a working voting key replaced by the one key that its dealer has lost.

**Fix.** A node keeps a spare of its keys in its data folder, encrypted to its operator's public key, and durable before any rekey is sent. `sealed operator reset` opens it and puts the lost key into the reset file. The node then votes with that key as a late winner, which needs no block, and erases it when the reset is ordered. This covers refreshes, draws and standbys, and no rule of the ledger changes. A node that loses its data folder as well has no spare, and counts among the 21 like a dead one. Each key is sealed by itself, and leaves the spare only when the ledger has passed it.

The first fix kept the spare in the clear with an epoch's secrets. It was undone, because it gave the node key to whoever copied the data folder: see below. Four other designs were rejected by reasoning.

- *A seat keeps its voting key through a refresh.* One copy of a dealer could then vote in later committees, even after a rekey.
- *The operator's key names a voting key off the ledger.* That changes the seal for every verifier.
- *A spare in the clear that cannot rekey.* A copy of a data folder would vote in a later committee whenever the true node is late.
- *A spare under a secret that the key file holds.* An old key file or reset would open every later spare.

**Tests.** [ARefreshTurnsNoLostKeyFileIntoAHaltForGood](../escrow-tests.md) and `TestADrawTurnsNoLostKeyFileIntoAHaltForGood` run whole nodes, and printed `ten minutes after the reset nothing is saved`. Their operator now opens the spare, as the tool does. `TestAResetBringsBackAVoteWithoutABlock` adds a restored key file, a standby, a rekey on its way, and crashes at the node's writes. See also `TestARecoveredKeyBeginsNoSecondRecord`, `TestOnlyItsOperatorOpensASpare`, `TestRecoveredKeysSignNoRekeyAndGoWithTheReset` and `TestAResetCarriesTheKeysInTheSpare`. The thief of `TestACopyOfADataFolderWinsNoLaterShare` takes the spare too, and about half of the heists' resets use it. `TestADamagedSpareIsWrittenAgain` checks that a node mends the file. The case of the draw was also played once by hand, with four real nodes and the real command: saving stopped, and resumed after the reset.

**Cost.** A node writes one more file of about 200 bytes twice for each rekey, at the same time as its key file, whose format is now version 2. An operator that makes a reset on another machine must bring the spare. The ledger still stops until that reset. A thief with both a data folder and its operator's key has the node key of that time, and can use it to vote as a late winner without an alarm. With the operator's key alone it can take the whole node, but raises one.

**Attempts to break it.** An independent review attacked the present fix, in the handover's simulator.

- *Secrecy held.* The heists' thief now opens the spare in every copy, as if it later stole every operator's key. In 420 heists it got no key of a seat that does not count, and no vault key. Node keys only sign, so an old one opens no share, and the ledger never lists a recovered key again. After the mends below, 300 heists and 700 recoveries passed with crashes at the spare's write and the key file's, in either order.
- *Three halts remained,* because the spare was written anew from the key file. A key file was restored while its rekey was held back; one was lost again with its reset on the way; and a reset without the spare was ordered, after which the runbook's cure failed. Each is now a case of `TestAResetBringsBackAVoteWithoutABlock`, and printed `the reset did not bring back the seat's voting key`.
- *A past voting key outlived its epoch* in the spare of a late winner that had the closing block but had not caught up. `TestASpareKeepsNoVotingKeyOfAPastEpoch` printed `the copy holds the voting key of an epoch that the node has seen close`.
- *A recovered key could begin a second signing record,* if a late winner lost its key file, took up a reset and then lost its data folder. `TestAResetRemembersThatTheNodeHasVoted` printed `the node begins a second record`.

The halts and the past key were mended by sealing each key apart, and the second record by noting the epoch in the reset's key file. These mends have had no second reader. The review also compared the changed tests with their earlier forms, and found no limit, timing or seed changed. The two whole-node tests now have the operator open the spare, with the same assertion.

An earlier independent review broke the first fix, and undid it.

- A thief copied one data folder of four, and no key file. With the spare it offered its own keys for that seat in a refresh, and was dealt the seat's next share. One data folder of the next epoch then gave it the vault key. `TestACopyOfADataFolderWinsNoLaterShare` printed `one data folder of each epoch gives the vault key` with the spare, and passes without it. The counting rule allows this, since any copy exposes a node, and the true node raises its alarm. But a snapshot or a discarded disk is the likeliest copy, and a lost vault key is worse than a halt.
- The lab's search of the disks had been changed to allow the spare. That was less strict, since it had allowed a node key in the data folder only to a late winner, which has no share. It is as it was again.
- By reading, the fix was also incomplete. The spare was erased with its epoch before the next epoch's secrets were saved, so a crash between the two, which the attacker may cause, brought the halt back.

A second review searched the code and the documents for what the fix had added. The secrets file's format and the lab's search are exactly as they were before it. One line of the changelog still announced the spare, and is removed.
