# Secrets and votes on a damaged disk

An independent review of 55a26c1 measured two things on four dealers. One bit in each dealer's secrets file lost every trade, because a node erased what failed its
checksum. And one bit in the signing record made a dealer sign twice in 10 runs of 10, because a bad slot was taken for a torn write. Another review found by reading
that a deleted record was made afresh. The rule that they proposed is the one kept here: in doubt give up the vote, never the data.

## Secrets

| Option | Outcome |
|---|---|
| Two copies in one file | Not built. It saves syncs, but a truncation, a deletion or a bad inode takes both. |
| Two files, written at the same time | **Chosen.** A handover waits for as many syncs in a row as before. |
| Mending the twin during the start | Built first, and wrong. `TestKeySharesGoThoughTheirTermIsNeverOpened` hung: a crash had left the twins different, and the start waited on a stuck disk before it could erase anything. Mending now runs beside the node. |
| Comparing the files with memory, and not only with their checksums | Rejected: one bad bit in memory would then overwrite two good copies. |

Files beyond mending stay until their epoch retires. The price is that damaged keys of a lapsed attempt can outlast that attempt, until the end of the epoch that they were made for.
The key-share log needed nothing: its records have checksums, and a reader who finds one missing takes the vault road.

## Telling a torn write from decay

| Option | Outcome |
|---|---|
| Two copies in each slot, and doubt if a whole slot is unreadable | The review's trial cure. A blackout that tears a slot on every dealer then stops the ledger. [ATornSlotOnEveryDealerStopsNothing](ibft-tests.md) fails this way when the witnesses are ignored. |
| A second sync after the first | Exact, but doubles the wait for every signature. |
| One witness page, written after the sync | Not enough: the next sync carries it, so one blackout can tear it together with the other slot. |
| A witness page for each slot | **Chosen.** One sync as before, of three pages where there was one. |

With one sync, a gap must remain: until the witness is written back, a slot that was synced and then wholly destroyed looks like one that was torn. So every sector holds a
copy. The gap then takes a loss of power and the loss of all 16 copies, on two pages that were not being written, before the next start.

## After a lost record

The first plan, and the review's, was to give up the signing key and ask for a refresh. That makes all 64 dealers change keys for one bad file, and the dealer cannot vote for the
refresh that it needs. A dealer has to forget only two heights, though, since catching up bounds where it can have signed
([the argument](../docs/spec/ordering.md#a-lost-record)). So it abstains there and keeps its key. One height is too few: the quorum that it heard may have
sealed the next block without storing it yet.

We looked for a safe way on when more than 21 dealers abstain, and there is none. Even if all 64 report one tip, 22 that forgot and 21 that lie may have sealed the next block.
Stopping for good would be worse than a risk that operators can weigh, so they can consent, for one named height.

## The write-ahead log

The review showed that damage to the log alone forks nothing, since the signer holds the lock too. Reading it again showed a different loss. The log is cut at its first bad record,
and it held the only copy of the locked block. With a bit in every log, locked dealers prevoted for ever for a block that nobody had. Reading on past the damage would not help when the bit
is in the block, which is most of the log. Putting the block in the record would add its bytes to every precommit's sync. So it is written to a spare file after the vote has left, and never synced.

## Double votes

The tallies check votes a quorum at a time, and look at none once a quorum agrees, so they miss most second votes. The engine instead remembers the first vote at each position,
unchecked, and checks signatures only when another conflicts with it. A proof for each epoch would let a liar fill a disk over the years, so a node keeps one for each accused node.
A proof names a seat and no key: `sealed evidence` takes the key from a committee that it has verified from genesis, since anyone can sign twice with a key of their own.

## Attacked independently

A reviewer who had not written this code attacked it. Each finding has a test that failed before its cure.

| What broke | Cure | Test |
|---|---|---|
| The second block of abstention matters only when the history is lost too, and just then the dealer counted its own false height. With one liar and one laggard of four it caught up four blocks below where it had signed. By reading, the quorum could also be an earlier epoch's. | The secrets show the epoch. Such a dealer must reach it, and counts only others. | `TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd` |
| One bad sector failed the read of the whole record, for all its 48 copies, and the runbook's advice was to delete the file. | Pages are read one by one. | [ABadSectorInTheRecordCostsNothing](ibft-tests.md) |
| A wiped late winner began a new record with the key from its key file. | That file notes the epoch. | `TestAWipedLateWinnerIsNotNewlySeatedAgain` |
| A liar could stop any node that could not write its `evidence` folder. | The proof goes to the log, and the alert still fires. | `TestAProofThatCannotBeKeptStopsNoNode` |

Distrusting the dealer's own height after *every* lost record was rejected: with exactly 43 dealers alive it could not catch up, and its operator could not consent.
The note in the key file would cover a wiped founder too. It was not used there, because a founder takes its seat at its first start, perhaps days before the founding,
and a bare quorum with one such wipe could then not found the ledger, which `TestFoundersThatLoseTheirDisks` demands. That limit stays.

By reading, these held: signed bytes differ for every position and statement, so no honest signature makes a proof; each comparison that costs a signature check ends in a
proof, a shunned sender or a settled position; and no order of a crash and one damaged twin loses a share or keeps one past its epoch.
Twelve bugs were planted in the record, the abstention, the spare block and the keyring, and the tests caught all twelve.

[ALockedBlockOutlivesEveryLog](ibft-tests.md) failed once under load, before it had damaged anything. A dealer that precommitted no block could never leave its round, because the test
withheld the other precommits. Delaying one prevote reproduced that. The test now releases a round's prevotes together, passes with that delay, and still fails without the spare block.
