# 42. A liar turned one lost key file into a halt for good

**Status: fixed.**

**How it showed.** In a review, one sitting dealer of four lost its key file and nothing else. It still voted. The liar asked for a refresh, and fell silent once that had closed. No block was ever made again, so the operator's reset could not be ordered.

**Cause.** A dealer without its node key cannot offer, and a seat that has not offered votes with its node key. So any liar could have a working voting key replaced by the one key that its dealer had lost.

**Fix.** A sitting dealer keeps spares of its node key and its pending one with its epoch's secrets, which lie in the data folder. It uses them for one thing: to vote as a late winner, after a refresh or a draw that seats it again. The alarm and the reset are as before, and the ledger's rules do not change. A spare begins a signing record only if the node has no secrets of that epoch, and its key file does not show a vote in it. A reset now keeps that entry of the key file.

Two other designs were rejected. To let a seat keep its voting key through a refresh would let one copy of a dealer vote in later committees, even after a rekey. To let the operator's key name a voting key off the ledger would change the seal for every verifier.

A standby has no spare, since its data folder holds no secret. One that is drawn while it is locked out counts among the 21, as the fault model says, and so does a dealer that loses its key file and its data folder. With 22 such seats the ledger stops (bug 96).

**Tests.** `TestALiarTurnsNoLostKeyFileIntoAHaltForGood` runs whole nodes. Without the fix its four cases printed `ten minutes after the reset nothing is saved`: one refresh, two, two while the dealer is down, and a draw. `TestADealerVotesWheneverItLosesItsKeyFile` moves the loss through a handover. `TestARekeyErasesTheSpareOfTheOldKey` and `TestADealerThatVotesByASpareIsNewlySeatedOnce` guard the fix's own risks. The lab's search of the disks allowed a node key among the secrets only for a late winner. It now allows a spare too, on the terms of the key file: not once the ledger has replaced it, and not in a closed epoch's file.

**Cost.** A dealer writes its epoch's secrets three more times in a round: twice for its rekey after the draw, and once when its offer is taken. A copy of a dealer's data folder now includes its node key, and the model already counts any copy of its files as exposure. The spares are erased with the epoch, so a locked-out dealer that also loses power between that erasure and its next save has none.

**Attempts to break it.** None yet.
