# Attacks on escrow, the chain of standbys and the notice

A model that wrote none of [escrow](escrow.md) tried to get the vault key with f seats, to lose a trade that had a receipt, and to veto a draw. It had half an hour, on a shared machine with a load between 100 and 460.
It got no key and lost no trade. It did stop the ledger in two ways, and hid a draw from a winner.

## What broke

Each test in the simulator fails without its fix. That of `/readyz` checks only the verdict on a status.

| Fault | How it was found | Fix | Test |
|---|---|---|---|
| **A wiped dealer logged `voting` while it still abstained.** With a refresh it came back under a new signing record. With its twin it has lost the record, and abstains for two blocks. | The promise check's `wipes-in-a-row`, at 7 dealers with seed 48, wipes the next pools on that line. Five dealers then abstained at block 961, and ordering stopped. The simulated tests go by the status, which was right. | The line waits for the end of the abstention. The scene is unchanged. | `TestTheNextDealerMayBeWipedOnceTheLogSaysVoting` |
| **Debts for a lost batch halted the ledger for good.** Dealers heeded an unordered write-off only before their committee's first block. Over f in debt could neither vote nor order it. | Reading who waits for columns, and who can end the wait. | A dealer in debt heeds one too. | `TestAWriteOffFreesDealersThatOweALostBatch` |
| **Two losses of history made no debt:** a wipe that took the watermark too, and a rollback to one block below it. | Three dealers of four, rolled back in turn, all voted without a trade's column. The trade could still be read, probably from the fourth's spares. | Both make a debt. | `TestEveryLossOfHistoryIsADebt` |
| **`/readyz` passed during a debt,** though `sealed status` did not say `ready`. | Reading. | It fails until the debt is paid. | `TestANodeThatOwesItsColumnsIsNotReady` |
| **A lying pool could hide a draw from its winner.** Only its own dealer summoned it. One absent winner lets f liars void a draw. | A feeder and the node above it bear each other out, and the audit keeps one witness for 32 s. In the planner's model, two mates that ran 25 s late kept a standby under 9 s behind, but 26 s beside two such dealers of seven. With whole nodes, and every witness lying, the winner missed its handover. | Every dealer summons each winner that has not offered, every 2 s. | `TestALyingPoolCannotHideADrawFromItsWinner` |

When everything is slow, the summonses are 64 small messages to each winner every 2 s, during Keying alone. Another dealer's summons is only a hint, so a liar cannot turn whole pools to their dealers.
Changing the witness more often was rejected: it costs handshakes all the time, and still leaves the draw to luck.

## What held

| Attempt | Result |
|---|---|
| A late offer replayed for another seat or epoch, or made by a seat that offered. A true complaint replayed against the same dealer's next re-sharing. An old late key against a later release. | All refused: `TestNothingOfOneEscrowServesAnother`. |
| `TestHeists` with `-heists 250`. | No breach in 375 runs, with 10,635 copies, 1,621 wipes or restores and 3,458 handovers. The thief made only 35 late offers with fresh copies, so that path is thinly sampled. |
| The vault share as a delivery key, as an oracle for an escrow's pad. | By reading: its products with strangers' points enter only hashes. |
| Escrows of a lapsed attempt, and releases on an old link. | By reading: only chosen re-sharings are released, and only to the key on the ledger. |
| Zeros of version 1 taken for escrows. | By reading: three separate guards, and the snapshot keeps the version that dealt. |
| Extra epochs through a lapse, a call or the upgrade. | By reading: at the default period a draw is always due first, and a closing clears the requests. |
| A twin that outlives its epoch. | The promise check's search of the disks found none. |
| A false hint in a notice. | By reading, before it was merged: nothing is split for a hint, its tables are used only if the proven committee has the same epoch and keys, a completion goes through the usual verifier, and a gateway dials only what t dealers name. |
| Real processes, 7 dealers, 50 trades a second, seed 48, after the fixes: a third killed or wiped in a handover, four kinds of liar in one, and wipes in a row. | Every promise that was checked held, over 8,718 saves. |
| The new scenes `few-from-escrow` and `few-from-twins`, in which every read needs the dealers that returned. | Held, over 2,596 saves. Their first run failed through the scene's own fault: its wait called a round. |
| With the notice merged: those two, `wipes-in-a-row` and `lying-handovers`; and `moving_attacker` at 7 dealers and a hundredth of its load. | Held, over 4,271 saves. The thief took 8 nodes over in 4 rounds, and the run passed. |

## The changed tests

Each row of [the list](escrow-tests.md) was held against its diff, apart from the deleted excuses of the search's storms. The heirs are as strict, apart from the two rows that say otherwise and these:

- `TestAGatewayWhoseBatchesWereNeverOrderedIsNotShutOut` assumes that no attempt has ended for 15 minutes. After a lapsed draw, a crammed gateway waits up to 15 minutes, where it waited seconds.
- `TestNothingIsSealedToTheKeyOfAnAbsentWinner` runs version 2 only. Nothing there demands any longer that version 1 deals zeros.
- The storms and heists run only version 2, though a committee of version 1 still hands over until the decree.

## Two heists that failed through the simulator

With `-heists 1280`, seeds 408 and 491 at 7 seats failed with "raises no alarm, though the ledger's entry for it is not its own". The first suspects were the late offer and the referee, and both were innocent.

A trace of each node's key files showed the same story. The thief rekeyed in the node's name, in seed 491 with a late offer. The node raised its alarm at that block, and took up its operator's reset. But no key file ever held that reset.
In the same step the thief had claimed an escrow from the node, and the helper `pleadWith` kept the reply and dropped the rest of the output, with the key file that was to be saved.
The referee knows a node's own notes by its key files, so it took the reset for a stranger's. A real node acts on every output, and saves a reset before it receives anything.

`pleadWith` now has the dealer act on its output. The simulator also fails as soon as a node sends a rekey or a reset that its key file lacks. The product, the referee and the seeds are unchanged.

| Run | Result |
|---|---|
| The two seeds, with the dropped file saved and no other change | Both pass. Each had dropped one file. |
| The two seeds, with the new check and the old helper | Both fail, with "sent a reset that it has not saved". |
| The two seeds, mended, with the alarm's comparison taken out of `File.Follow` | Both fail, with "raises no alarm". |
| `-heists 1280` | 1,924 runs pass, of which 1,769 kept to the counting rule to the end. |
| New seeds, up to 1,599 at 4 seats and 799 at 7 | 480 runs pass, of which 450 kept to it. |

In all of those that kept to the rule the thief made only 186 late offers, against 23,700 offers in time.

## Wrong guesses, and what is left

- The first test of the write-off failed after its fix too. Three dealers that are wiped at once all abstain, and need their operators' consent, as the runbook says.
- The judge crashed on the record of the halted run, at a read of a trade that was never saved. It now reports that trade.
- A rollback by one block together with a loss of power makes no debt, since the watermark's height is not synced. It looks like a crash before that block. `sealed status` still says `fetching`.
- A winner that is a whole epoch behind does not know the dealers that summon it, and depends on its audit and its lookout.
- A twin is found by the key file's path. By reading, one is left behind, unerased, if an operator moves the key file alone.

[A second reading](second-reading.md) records an independent check of these changes.
