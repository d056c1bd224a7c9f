# Checking the promises

The lab's first checker compared the clients' history with the ledger. It could not see an ack with no disk behind it, a key that outlived its epoch, or
anything about secrecy. It also asked the product whether a receipt was good, so a wrong quorum would have passed. The list in
[docs/promises.md](../docs/promises.md) was written from the requirements first (138f9b2), and the checks after it (f769a0f, a8fa462).

Figures are from a 32-core Xeon, shared with other work, at load averages in the hundreds.

## Choices

Only the chosen option was built. The others were set aside on paper.

**Count with other code.** `check/quorum.go` verifies seals and acks with another ZIP-215 library than the product's, from the specification, against `3·count > 2·seats`. It still decodes
with the product's types. Stored key shares are judged by what makes them valid, one polynomial through log R, and not by running the dealer's check again.

**See the disk before it heals.** A dealer that lost an acknowledged column fetches it again within seconds, so a look at the end proves nothing. Copying the
disk at each start would delay the recovery that is being timed. Segments are never rewritten, so a tapped node hard-links them before it starts. The tap also
notes every ack that leaves, since the ledger shows only the first 43 and not which life gave them. With the column's sync removed, a run of 10 s
reported 106 missing batches.

**Search, and do not only attack.** An attack shows only that its author's idea failed. The control, with 22 dealers, yields the vault key and so every secret of any
trade. Whatever would let 21 do the same is one of those strings, or follows from them, so all disks, logs and tapped traffic are searched for about 250,000 of them.
The two are both needed: the attack caught the two planted polynomials that were a degree short, and only the search caught unsealed and logged key shares.
The attack knows no threshold. It interpolates whatever it has, in each epoch and across two.

**Sample by batch.** A trade is of use to the adversary only with all its seats' deliveries. Every process keeps the batches whose nonce is a multiple of one
number, so they agree without talking. Each epoch's first batch is kept too, so that a short epoch has targets.

**Settle twice.** Settlement that follows the load has read a trade before any fault can lose it. After a run with faults it starts again from position 1.

**Plant bugs with the compiler.** A build tag or a flag would leave the bugs in the product's source. `go build -overlay` leaves nothing, and the checker in the same binary
gets the bug too. The price is that an edit must move with its code, which a test of 0.1 s enforces.

## What it costs

Dealers' µs of CPU a trade, alternately, at 491786b: `peak` cut to 15 s at 1,000 a second, with `--dealers 16`.

| | | | |
|---|---|---|---|
| taps | 3,306 | 3,455 | 3,322 |
| `--no-taps` | 3,367 | 3,245 | 2,708 |

The machine's noise is larger than the difference, so this shows only that taps cost no more than about a quarter. Figures of speed are taken without them.

## Runs

`sealed-lab run --workload workloads/NAME.json --nodes 128`, with 64 dealers. None had a violation.

| | `siege` | `blackout` | `handover` |
|---|---|---|---|
| Commit, scale, seed | f769a0f, 0.02, 5 | f769a0f, 0.05, 6 | 491786b, 0.05, 7301 |
| Positions, all settled twice | 47,938 | 45,155 | 115,554 |
| Acks found on disk; of those, at a restart | 119,248; 3,458 | 184,702; 41,813 | 123,228; 0 |
| Trades attacked, and opened by 21 an epoch | 683; 0 | 860; 0 | 755; 0 |
| Controls with 22, each of which opened all | 3 | 2 | 3 |
| GB searched | 2.6 | 3.5 | 2.5 |
| Seconds of checking | 20 | 29 | 22 |

`handover` missed its latency limit: 2,103 ms in the worst window, against 2,000.

`make test-planted` caught all 18 bugs at 491786b, in 244 s. Without erasure, the seven ex-dealers' leftovers opened all 822 targets.

Twelve more runs had 7 dealers, 14 nodes and cheaters: nine blackouts around two handovers; a lying gateway with two lying dealers; wiped and old disks; and partitions
across a handover. Four failed. Two were the lab's own record, below. In the other two a runaway test had taken the machine to a load of 1,400: one could not start a
process, and one saved only 3,777 of 4,074 trades, with no violation. That seed saved all on a later commit and a calmer machine, which does not prove that load was the cause.

## What was found

- **A denial after a receipt.** Reading `lookup` against P6 showed that a dealer remembered only in memory that it had voted for an undecided block. A test in which one dealer of
  four commits, and the other three restart without it, had all three say `unknown_id`. [The review](attacks.md) found it at the same time, and its fix (99d6839) passes that test too.
  No lab run hit it, not even with nine blackouts: the window is a few milliseconds. The lab does not replace such tests.
- **Two false alarms** (b066451). A cheater's noise, answered by a lying gateway with someone else's receipt, was recorded as saved without being verified. And an honest dealer
  "accepted a spoilt share" of an equivocation. Two 1-byte bodies are equal once in 256, and swapping the seals of equal splits spoils nothing. That cause was reasoned out, as the
  run's folder was gone. Both fixes are to the record, and the checks are unchanged.

## Timing erasure on many machines

The first check of P12 waited 15 s at the end and then looked at the disks. On many machines it looked at copies, so it showed that secrets went and not when. Even on one machine
it timed only the last handover, and from when the checker had finished reading the logs. The [vigil](../internal/lab/vigil/doc.go) (2e5f859) times every one, from each node's own block. The old check remains beside it.

| Who watches | |
|---|---|
| A process on each host | Set aside on paper. A loss of power kills it, and whoever restarts the nodes must restart it first. Each gap in its record needs a second witness of whether the node ran. |
| The node's log or status | That is the word of the code under test. |
| A goroutine of the tap, reading the files | Built. It runs exactly when the node does, so down time needs no rule, and its journal travels with the disk. It would excuse a node whose whole process froze. |

The limit stays at 15 s, since the node only begins at 10. In the workload `git show 79b591b:docs/reports/verification/liars.workload.json`, at `--scale 0.3 --nodes 128 --gateways 6 --safety-only` (666101f, load average about 150), it timed 310
erasures over six changes of committee. The slowest of each took 10.8 to 12.3 s. With the grace planted at 18 s, it reported 17.1 s of running on all seven dealers, who had been down for
a second, and the old check reported nothing.

## Excuses that were too wide

Second readers found three, closed in 666101f.

- **One lying gateway excused all**, and refusals were counted without their gateway. Both now name it, and a refusal of an honest trade by an honest gateway is a violation.
  An earlier run had 1,398 `throttled`, where the counterfeiter's other excuses came about 220 times each. We guessed that lying dealers had framed a member. That was wrong: in the run above
  all 824 came from the counterfeiter, whose made-up `bad_share` passes through its own honest door and counts as an offence. But the guess led to [a real hole](throttling.md#a-trade-that-comes-again).
- **`--safety-only` let one liar stand for all.** Only two kinds depend on chance. Twins must both propose in one turn: their counts in recorded runs go as low as 6. A spoiler that wins a
  seat lies only if it deals before enough others have. The rest lie at every delivery or note, or lure nodes into asking them, and must now do so.
- **Killing the dead took effect.** A `kill` must now find somebody alive. One dead victim among living ones is still excused, and is marked `was_down`: the dead are picked only when nobody else is left.

With these checks, on 128 nodes at 200 trades a second and `--safety-only`, `siege` (7f756e6), `blackout` (c808b27) and `handover` (3c74fcc) passed, and no erasure took over 10.6 s.
`handover` ran twice before that. At 7f756e6 it failed: two nodes vanished with no word in the log that we saw, and P4 and P12 both reported it. Another program on the machine was signalling stale
process ids in those minutes, which is the likely cause and is not proved. At c808b27 a time limit of ours ended it before its check.

## Two tests that were changed after failing

- **`TestRuns`, "moved borders", is as strict as meant.** It swaps the classes of a 100-byte and a 600-byte trade, which keeps the run's length. With the classes taken out of the
  run's hash, that case fails and no other does.
- **The store's sweeps (e6b42ea) were slightly weaker.** `TestEachWriteFailsBothWays` used to go on until a run ended before its failing write. It then stopped at 1.25 times the length of one
  run, and nothing checked that this was the end. d27375f goes on from there as before. Sampling under `-short` loses nothing as long as `make test` also runs the whole sweeps, which it does.

## A false link

One run at f6bfbd8, with slow disks across two handovers, reported that two trades of one member shared eight bytes that no others had. The check did not say which bytes, and the run's disks were gone.
A second run listed every sparse word that nodes saw. All had one bit set, and all were sealed shares for seats with no key. Those are zeros, and a cheater that replays an honest split flips one bit of them.
There are 64 such words, so two replayed trades match easily. **That this was the first run's word is an inference**, though a leaked key or nonce would have matched in several words and not one.

The check now leaves out exactly that case, one bit in the field of a keyless seat, and names the word.

## Keys that were rightly gone

`TestFaults` (roll back a disk) failed once at a35b596: "n2 at the end lacks its keys of epoch 2", which is P2. It passed 24 runs of 24 after that, which cleared nothing.
With the fault 1.5 s later it failed 14 of 14, and the nodes' logs of one showed why. The rolled-back dealer asked for a refresh, the new committee sat 0.3 s after the history had been checked, and the others erased the old keys, as they must. The first failure's logs are gone, so that it had this cause is an inference from its message and times.

The check had allowed for a committee that it had not read of, but only from 10 s after the reading, because secrets used to stay for the grace. [That changed](erasure.md), and we had not looked for who relied on it.
The allowance was also too wide: in a large run the disks are read after those 10 s, and then a sitting dealer could lose its keys unnoticed.

| Option | Outcome |
|---|---|
| Drop the 10 s | Not built. It excuses every dealer of the last epoch. |
| Wait for the ledger to settle before checking | Not built. A refresh can be due two minutes later, and a liar can ask for one at any time. |
| Read on past the end of the order, and excuse missing keys only if a later committee sealed a block before the disk was read | Kept (f5404c6). The later fault passed 12 of 12, and 6 of 6 at each of two later times still. A true violation takes a minute to report on an idle ledger. |

The old case stays as it was, and the later fault is a new one. Nothing had shown that this branch of the check could fail, so a planted bug now erases a sitting dealer's secrets.

## Tests that their attackers changed

Those who attacked the work after 55a26c1 changed some tests themselves. A reader who wrote none of it compared each with its earlier form, and planted a bug where there was doubt. One had become weaker.

| Test | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| `TestLookupBelievesOnlyAProvenAbsence` | No. It gained a case that needs a client which knows the sitting committee. | **It was not.** Every case then used such a client. A new client that believed any denial from an unknown epoch passed all of the Go client's tests. Both kinds of client are now asked, and that bug fails. |
| [ALockedBlockOutlivesEveryLog](ibft-tests.md) | Yes: its routing could hold a dealer in a round for ever. | Yes. It fails without the spare block. But neither form failed, in 8 runs each, when a dealer never *proposed* its spare, since repeated prevotes restore the polka. [ALockedBlockIsProposedAgainWithoutItsPolka](ibft-tests.md) is new, and fails then. |
| `TestABitInEveryFile`, `TestABitInEachKindOfFile` | Yes: the store already dropped replaced snapshots, as specified. | Yes, and the watch on signing records only adds. A node that drops its latest snapshot passes the first, whose bits seldom hit one, and fails `TestTheScrubMendsColdRotWithNoReader`. |
| `TestADealerDoesNotDenyATradeAcrossAHandover` | Yes: it could skip itself. | Stricter. It failed 5 runs of 5 without the check of the epoch. |
| `TestVotersDoNotDenyATradeAfterARestart`, and its twin for grants | Yes. A dealer made to miss the block before the frozen one showed the same symptom for 20 s, and caught up in 0.4 s once the test let it fetch blocks. | Yes. Both fail if a dealer ignores its lock. |
| `TestEachMethodRefusesJunkAndTheWrongSender` | Yes. A rekey after the test's copy of the key gives the same error. | Yes. Like `TestFalseHintsDoNotKeepADealerBehind`, it only waits longer before it begins. |
| The two tests of late openings | Yes: they did not call the handler. | Stricter. Both fail if it ignores the seat. |
| `TestSigningRecordsKeepTruncatedLogsFromRollingBack` | Yes: a later block could spoil its setup. | Yes. It fails if a start ignores the signing record, which a deleted test also showed. |
| Roster tests and vectors; `damaged-files.txt`, `controller.txt` | The formats changed. | Yes. No verdict changed, and cases were added. A repeated roster number and a wrong parent are both caught. |
| `TestADecreeIsRefusedOnlyOnProof` | It did not pin the tip's time. | Stricter. It fails if expiry goes by the local clock. |
| The store's tests of torn tails, lost segments and read errors | No. | They only gained checks. `TestADamagedIndexNeverDeniesASavedTrade` tries 8 damages under the race detector, and `make test` still tries all of them without it. |
| The handover's simulation | It followed the ratchet. | Yes. Every flaw that was planted at 0d48b71 was caught, with the referee's two corrections in. |
| The referee's first correction: a node that still has its first key starts as exposed | Yes. The thief has that key, so the node is exposed by the [rule](../docs/spec/keys.md#the-promise). Without it, 12 of 1,924 runs fail at their start, on one standby. | Yes. The node's next rekey ends the mark, and in those 1,924 runs the mark alone made no seat count. |
| Its second: a node's own note, from a key file that it had lost, is no forgery | By reading, yes: under K3 a node that holds that note raises no alarm. The one run that had failed on this did not fail again with the old referee. | Yes. The count is unchanged, and an alarm is still demanded if the node lacks the key. It excused nothing in 1,924 runs. |
| `TestPowerFailsAtEveryWriteOfARekey` | No. | Yes. It makes the same cuts and checks, in fewer clusters at once. |
| `TestARekeyIsDurableBeforeItIsSent`, and the key file's helper | Yes: a plain counter and a buffer were shared. | Yes, by reading. No check changed. |
| The lab's checks of erasure | The deadline now runs from the closing block. | Stricter. The vigil's test still fails if a record may not lie across two windows. |

Twelve test functions of 55a26c1 are gone. They are named here without their prefix.

| Gone | What covers it |
|---|---|
| `Settle` | `TestSettleEndsAndPassesOverOnlyOnProof` has every case. Without a quorum a stream must now end as unconfirmed. |
| `CardCheck` | `TestACardProvesEachKey`, `TestNobodyPossessesAKeyThatAnyoneCanUse` |
| `OnlyTheRightKeyIsTrusted` | `TestRequestsGoOnlyToTheHolderOfTheKey`. The option `Trusts` is gone. |
| `SignerSurvivesATornWriteButNotTwoBadSlots` | [SignerForgetsNoSignatureThatLeft](ibft-tests.md). The old test allowed a forgotten signature. |
| `ADamagedSecretsFileIsErased`, `DamageCostsOneFile` | `TestADamagedSecretsFileOfAPastEpochIsErased`, `TestFilesBeyondMendingAreKeptUntilTheirEpochRetires`. The old ones demanded an erasure on suspicion. |
| `ADirectoryPastSaving` | `TestTheMarkerIsRecoveredFromTheLog`, `TestALogThatCannotBeRecognisedIsLeftAlone` |
| `ANodeThatChangesPoolsFetchesItsNewColumns` | No node can change pools: `TestAnIDIsNeverListedAgain`. |
| `MoreColumnsReplaceFewer` | `TestAThresholdOfColumnsIsKeptWhole`. Only a change of pools replaced columns. |
| `OnlyALaterCommitteesBlockRetiresAnEpoch`, `TheTipIsReadFromTheLog` | `TestOnlyItsClosingBlockRetiresAnEpoch`, `TestTheSittingEpochIsReadFromTheLog` |
| `ADeadlineFromAnEarlierBuildIsReadAndIgnored` | Nothing. That format is no longer read. |

## Three checks that depended on luck

These came to light when all of `make test` was first run on the rebuilt ordering, fetching and batching (c40b064). None was a fault of the ledger.

**Strangers and a late refresh.** `TestFaults/roll_back_a_disk` failed once on an overloaded machine: four dealers of four withheld a trade from a stranger, and fewer than three were sure.
We feared a halt of the new fetcher. But saving had stopped about a second *before* the fault, and a dealer with a rolled-back disk has no keys to answer with until its refresh, so the four were the refreshed committee.
A dealer is sure of nothing until it votes, which takes several syncs. On that machine's disk we saw 3 and 5 s between sitting and voting, and the SDK gives up after 5. With the data in memory, 24 runs had no pause over 1.5 s.
The failed run's logs are gone, so the stalled disk is an inference. With a delay of 10 s planted before that committee votes, the old check fails with the same words.

The check now asks again, within the 30 s that it always allowed a read, but only if the committee has sealed no block of the checked order. It passes with that delay, and still fails if the committee never votes.
We did not excuse `unconfirmed` after every lost disk, which would have hidden a halt.

**An ack before its column is synced.** Each block syncs the columns before it, and a block now follows its batches at once. So the planted bug shows only if the power fails in between, and it went unseen in 2 runs of 10.
It has a trial of its own now, in which three dealers of seven are paused two seconds before the power fails. Acks go on and blocks do not. It was caught in 18 runs of 18, each time by 96 acks or more, where there had often been four.

**A link that has yet to redial.** One run in six of that trial, with no bug, reported two nodes as locked out. They had restarted a second before the end, and served blocks on one lane while the lab's other lane
still repeated "connection refused". The same error could have hidden the highest tip. The checks now begin when each node answers on both lanes, or after a minute.

Two unit tests failed in the same run because they assumed a speed. `TestLiarsCannotFillAGatewayWithAnswers` needed large answers within a real deadline, and now runs in simulated time.
`TestACrowdedOutMemberSendsOneTradeForAll` took four refusals to mean that both gateways had refused, which is false once a slow attempt is hedged. Its client no longer hedges. Neither test's assertions changed.

`TestScatteredNotes` waited in vain for a node to mend a block that it had no reason to read. The test meant to damage a decree's block, but took the tip, and blocks of other notes now follow within its 200 ms of polling. It now finds the block that holds the decree.

**The workloads need the disk to themselves.** Beside other tests on the same disk, `siege` sealed 29 and 36 blocks and failed, and every cluster on the machine stood still for a minute.
With its data in memory, and as little CPU to spare, it sealed 538 and passed, as it did on a disk that it shared only with `blackout`. That is why `make test` runs that stage alone.

The Makefile also named the tests under `!race` by hand, and had missed one. `make test-simulated` finds them by their tag.

A second whole run failed in `TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd`. It takes four trades from two of the three dealers that hold them, which is one fault more than
four dealers tolerate. It had passed only when the standbys, restarted 0.4 s before, had already copied their columns. It now waits for them first. An independent reader confirmed
the cause from the logs, and that the test is as strict: no standby runs while it checks the victim. The whole package then passed eight runs of eight.

In a third run, eight packages started at once under the race detector and starved each other, so that a founding of four dealers took 20 s. Two tests failed, and both causes are inferred from their output.
`TestALockedOutExDealerStillServesItsColumns` posted a reset once, which the ledger never promises to order, and now repeats it. `TestReadersFinishInTheGrace` looked for the secrets of an epoch that a dealer did not hold.
We first blamed a refresh, and an independent reader showed that the log had none. The likely cause is that the test took the epoch from `devnet.Cluster.Committee`, which gives the founders when no node answers in time.
It now asks the dealer, and says so if that dealer lacks its secrets. No assertion was weakened, and four packages now run at once.

## The promise check beside its first version

An independent checker compared the [promise check](../promise-check/README.md) and its list with the frozen originals. No promise, rule, scene or forgery was taken out.
The limits and the load are the same, and a seed gives the first 36 scenes the same order. But the eight scenes that were added after those had weakened the check in three ways.

| What was weaker | Now |
|---|---|
| The logs were searched for double votes only at the end. So a node that was made to lie in a later scene was excused for a double vote in any earlier one. | The logs are also searched before each such lie. A liar stays excused after its lie, since a proof can come late. |
| `wipes-in-a-row` wiped 15 pools of 16 before any disk was searched or any node's order was read. That took away what the first 36 scenes had left. | The step `look-back` takes that evidence first. |
| A liar was excused for a bad share of any trade that began up to 10 s before its lie, even one that had its receipt by then. | The excuse ends with the trade's receipt. |

The watchdog of [bug 113](bugs/113-the-check-timed-its-own-record.md) is as strict as it was. An independent tester read the three changes, and found that they only add evidence or narrow an excuse. A run of three scenes and `look-back` at 4 dealers held.

The checker played all 44 scenes on 555d518, with seed 270114 and 16 dealers, before those changes. It saved 280,171 trades. Of the 62 promises 44 held, 17 were not checked, and P18 was broken by [bug 111](bugs/111-slow-to-resume-after-a-missed-draw.md), with 11.4 s.
Every proof of a double vote came while its dealer lied, and the narrower excuse gives that record the same verdicts. The changed check has played only two short runs, at 7 and 16 dealers, and both held.

B1 and B9 held only by the excuse for liars. Seven cheaters' trades got receipts in which 9 or 10 holders had valid shares, where a quorum is 11, because liars acknowledged the bad ones. Three of them had only 10 valid shares in all.
The [threat model](../docs/threat-model.md) admits that, but the list's wording does not.

## How the lab checks each promise

## Saved

**P1. A saved trade is in a block that 43 dealers signed, and its receipt shows that offline, from genesis alone.** The
lab verifies the seal of every block with its own code, written from [the specification](../docs/spec/ordering.md), and
counts distinct keys against its own threshold (`seals_verified`). One receipt in 500 is verified by a new client with
no network and then recounted (`receipts_verified_offline`); the rest are verified by the SDK as they arrive.
`TestEveryByteOfAReceiptMatters`, `TestAnyTamperingFails`. Planted: one signer short of a quorum. *Limit:* stolen old
keys forge a receipt for whoever has only genesis, so that check is called unanchored
([bug 95](bugs/95-chain-key-fools-newcomers.md)). `TestAnAnchorRefusesTheReceiptsOfOldChainShares`.

**P2. 43 dealers durably hold valid shares of it.** The lab counts the accepting acks of every position
(`trades_acks_counted`), and verifies the signatures of about 4,000 certificates (`certificates_verified`). Every ack
that an honest dealer ever sent must be backed by a manifest, a column and key shares on its disk (`acks_on_disk`), as
each restart found that disk, before any catching up (`acks_on_disk_at_a_restart`). The exception is the manifest and
column of a batch whose epoch has closed on that disk, and that no block has ordered.
`TestAReceiptNeedsBothHalvesOfSaved`, `TestAFailedSyncStopsTheNodeBeforeItAcknowledges`. Planted: one ack short of a
quorum; an ack before the key shares are synced; an ack before the column is; a sitting dealer's secrets are erased.
*Limit:* liars among the 43 may hold nothing ([bug 133](bugs/133-liars-sign-for-bad-shares.md)). *Not shown:* an ack
that beats its sync by a millisecond is caught only if the power fails in that millisecond.

**P3. Saved trades survive any crash or restart, of one node or all.** Every receipt's position is on the final ledger.
Settlement rebuilds every trade during the load (`settled`), and after a run with faults does so again from the start
(`settled_again`). `TestPowerIsLostAtEveryStep`, `TestAllNodesRestartInTheMiddleOfAHandover`,
`TestADealerComesBackFromAnyDisk`. Planted: a handover loses the old trades. *Not shown:* the lab's `power_loss` drops
what was not synced, and so trusts that fsync works.

## One order

**P4. All honest nodes see one order. A partition may stall it, and never forks it.** Three nodes' logs are read and
verified from genesis. Every honest node must then have the same last block, whose hash stands for all before it
(`logs`). The block of a receipt must be the ledger's, and so must the last one on each dealer's disk, at every restart
and at the end (`logs_on_disk`). A trade that was begun after another had its receipt must come later on the ledger
(`trades_in_real_time_order`); between two processes of the load, clocks are allowed 250 ms.
`TestChaosNeitherForksNorHalts`, `TestPowerFailsAroundEveryWrite`, `TestAHiddenSealOfCometBFTsHoldsThroughTheUpgrade`,
`make test-ibft-model`. Planted: a node serves another log; a trade is called saved before it is ordered. A damaged or
deleted signing record makes no dealer sign twice: `TestAnyOnePageMayDecayOrFailToBeRead`,
`TestDamageToTheFolderNeverPassesForAnOlderRecord`, `TestADealerWithoutItsEngineFolderAbstainsAndComesBack`,
`TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd`, `TestAWipedLateWinnerIsNotNewlySeatedAgain`. Nor
does an old or empty data folder: `TestFirstOneCopyGoesBackAndThenTheOther`,
`TestADealerOnACopyFromTheSameHeightSignsNothingTwice`, `TestAWipedFounderSignsNothingTwice`.
[The exception](../docs/spec/ordering.md#limits) is a rollback of the whole machine
([bug 97](bugs/97-whole-machine-rollback.md)). If more than 21 dealers lose that record at once, ordering
[waits for their operators](../docs/runbook.md#lost-signing-record) ([bug 96](bugs/96-every-copy-lost.md)). A dealer
that sees a double vote keeps the proof: `TestADoubleVoteIsKeptAndAnyoneCanCheckIt`. *Not shown:* the log of a standby
that is dead at the end is not read. A true fork is planted only for [the seeded search](../docs/search.md), which
compares every block of every node.

**P5. A trade has one position, however often it is resent or replayed, through whichever gateway, in whichever epoch.**
No ID is on the ledger twice (`positions`), and every receipt for it names that position (`resends`, `cheats`).
`TestATradeTakesOnePosition`, `TestReaderCannotSaveATradeAgain`, `TestHandoversGoUnnoticed`. Planted: duplicates are not
looked for.

**P6. A client can learn what became of its trade. It never says `unknown_id` of a trade that had a receipt when it
asked, and `settle` and `find` never end early or skip a trade without an error, whatever gateways say.** One trade in
100 is looked up at a random gateway the moment that its receipt comes (`lookups_after_a_receipt`), and every read
begins with a look-up. After the run, saved trades whose authors never got a receipt are looked up first, and the
dealers must prove that random IDs are absent and that the ledger ends (`absences_proven`, `ends_proven`). `TestLookup`,
`TestAfterADeadlineTheTradeCanBeTraced`, `TestVotersDoNotDenyATradeAfterARestart`,
`TestADealerDoesNotDenyATradeAcrossAHandover`, `TestLookupBelievesOnlyAProvenAbsence`,
`TestSettleEndsAndPassesOverOnlyOnProof`, `TestAStreamRefusesFalseProofsOfItsEnd`,
`TestFollowingGoesBackForTradesThatALaterGrantCovers`, `TestResumeNoticesAGrantForWhatWasPassedOver`,
`TestStreamsAndLookUpsSucceedBesideLiars`. Planted: a gateway denies what it has forgotten, and is believed. *Not
promised:* that a trade which is denied will not be saved later, or a denial or a clean end while fewer than 43 dealers
answer.

## Reading

**P7. Its author, its counterparty and a grant holder can rebuild any saved trade from 22 honest dealers, by either
road, and all get the same.** Every read and every line of settlement is compared with what was sent (`reads`,
`settled`). A cheater's trade must open as the commitment that was saved, or as malformed if that was junk or its key
shares were off the polynomial. A trade that its counterparty cannot read is malformed for all (`TestCheatingAuthors`).
After the run new clients read 200 trades by the vault (`reread_by_vault`), and those of the last epoch by key shares
(`reread_by_key_shares`) unless a sitting dealer lies, which may block that road. A read that goes unanswered during a
fault is a figure; after the run it is a violation. With only 22 dealers left:
`TestAThresholdOfNewDealersRebuildsEveryRound`, `TestAThresholdThatWasAwayWhenATradeWasSavedServesIt`,
`TestDealersThatWereAwayServeLargeBatches`. `TestLiarsCostOnlyTime`, `TestCheatedDealersStillServe`,
`TestCheatingAuthors`. Planted: a reader gets the wrong body. *Broken* when some of the 22 were away as the trade was
saved and its spare columns have been dropped ([bug 89](bugs/89-dealers-that-were-away.md)), missed a handover
([bug 91](bugs/91-a-dealer-that-missed-a-handover.md)), or lack the last batches before their draw
([bug 90](bugs/90-last-batches-before-a-draw.md)). If they missed the last seal, a gateway or a reader
[shows it to them](../docs/spec/reading.md#showing-the-seal): `TestTheHoldersServeATradeWhoseSealOnlyItsReaderHas`.

**P8. Nobody else can.** Strangers read during the load and after it, and the dealers themselves must refuse them
(`strangers_refused`; `strangers_unconfirmed` if no quorum was in reach, which after the run takes over 21 faulty
dealers). A committee that sits only after the last block gets 30 s to start voting. `TestWhoMayRead`,
`TestAStrangerIsToldNothing`. Planted: anyone may read. *Not shown:* no lab run revokes a grant or reads outside one's
range; [the promise check](../promise-check/README.md) does both. *Broken* for a revoked grant, by 21 liars and one
dealer that is cut off, or by 22 dealers and a gateway that are cut off before their epoch closes
([bug 93](bugs/93-cut-off-dealer-serves-revoked-grant.md)).

**P9. A share that fails its commitment is refused and never stored. Anyone can check a share, with no key.** For about
20,000 trades, the key shares on all honest disks must lie on one polynomial whose secret is the one behind R, and the
columns must pass their check (`stored_shares_valid`). No honest dealer's ack on the ledger accepts a share that the lab
spoilt (`cheats_saved`). `TestCheatersAreRefusedByTheirVictims`, `TestEveryByteOfAShareCounts`. Planted: shares are not
checked. *Not shown:* the values of a trade that fewer than 22 dealers accepted.

## Privacy

**P10. No 21 dealers learn anything of a trade's contents, nor do 21 of each committee across a handover, with all the
gateways.** The lab pools the keys, disks and traffic of 21 dealers of every epoch, other seats each time, with all that
the gateways relayed and the ledger's re-sharings, and attacks about 1,000 trades by both roads and across epochs
(`dealers_pooled`, `trades_attacked`). The same code, given a 22nd dealer of each epoch in turn, must open them
(`controls`, `control_opened_by_key_shares`, `control_opened_by_vault`). Then every disk (each file up to its node's
share of 2 GiB), log and tapped message is searched for trades' text and keys, key shares, vault shares and dealers'
secrets (`secrets_searched_for`, `disk_bytes_searched`, `log_bytes_searched`, `traffic_bytes_searched`).
`TestOneShareTooFew`, `TestPooledSecretsAcrossAHandover`, `TestCopiedDeliveryKey`, `TestBorrowedEphemeralKeyIsRefused`,
`TestOneBlindNeverMeetsTwoChallenges`. Planted: a trade's polynomial is a degree short; so is a re-sharing's; key shares
travel unsealed; a dealer logs a key share. *Not shown:* "learns nothing" is [an argument](../docs/spec/sharing.md),
which failed attacks support and cannot prove. This adversary only listens, and reads no process's memory. That of P29
also impersonates nodes.

**P11. Nodes never see a member's name, key or address, and cannot link two of its trades.** The same search looks for
every member's keys in all that nodes stored, logged or were sent, and for names in their logs and metrics. No eight
bytes of what any seat was sent or asked about a trade may recur in only one member's trades
(`trades_compared_with_their_members_others`). `TestSplitsShareNothing`,
`TestTradesTakeDistinctPositionsAndNameNoMember`. Planted: an author always reads with one key; a query carries its
member's key. *Broken* by a gateway that tells the nodes who calls it, which can be any member
([bug 92](bugs/92-gateways-learn-the-parties.md)). *Not promised:* nodes see size class, time, gateway, and which trades
are read, and can guess from those. *Not shown:* network addresses, as all the lab's clients have one.

**P12. An epoch's secrets leave a dealer's disk at the closing block and its memory 10 s later, and a retired committee
cannot extend the order.** The time counts from when a node has that block. On every machine, each node's live disk is
[watched throughout](../internal/lab/vigil/doc.go). For every handover, its secrets must be gone before it has run for 5 s
with that block, and its key shares before 15 s (`erasures_timed`); the 5 s are for a busy node to act. Missing evidence
is a violation, or is listed under `not_checked`. A disk may lack an epoch's keys only if it holds the closing block, or
the next committee had sealed a block, whose signers all hold it, before that node stopped. The lab also captures every
dealer's secrets while they exist. At the end no honest folder may hold a retired one in any file; whatever is left is
pooled and tried on the trades (`retired_dealers_disks`). Each block must be of the committee that sits.
`TestOldSecretsAreDestroyed`, `TestTheGraceNeedsNoSyncToEnd`, `TestAnErasureWaitsForNoOtherWork`,
`TestARetiredCommitteeCannotExtendTheOrder`. Planted: old secrets are not erased; they are erased late; they outlast the
closing block by 8 s; the grace is too long; old key shares are not removed; founding keys are kept. *Broken* at a
dealer that is cut off before the closing block ([bug 94](bugs/94-an-ex-dealer-keeps-its-share.md)), and at one whose
disk takes over 5 s to sync that block while the next committee seals nothing
([bug 106](bugs/106-erasure-waits-for-the-closing-block.md)). *Not promised:* that a slow disk has made the erasure
durable by then; erasure while a node is down or paused, or from memory, swap, backups or a disk's free blocks. *Not
shown:* a secret that strays into a subfolder and is gone again by the end. No run looks into memory.

**P13. No process holds the vault key. It reaches each committee intact, with 21 outgoing dealers lying or offline.**
The control of P10 must find the first epoch's key from every epoch's shares, and that key must be on no disk, log or
link. A `handover` fault that does not finish fails the run. `TestAThirdOfEachCommitteeCannotStopAHandover`,
`TestLateOpening`, `TestStorms`.

**P14. The draw is fair, anyone can verify it, and delaying honest nodes wins no seat.** No lab run checks this.
`TestEachNodeWinsEquallyOften`, `TestDrawCannotBeSteered`, `TestDelayWinsNoSeatAndNoSecondThrow`,
`TestBadLayoutsAreRefused`.

**P15. A gateway cannot read, alter or fake a saved trade.** P7 and P10 hold with lying gateways, and the ledger has no
trade that no client sent. Only a gateway that was made to lie may answer noise with a receipt.
`TestGatewayCannotAlterATrade`, `TestJunkColumnRoots`, `TestSettleThroughALyingGateway`. Nor can one gateway make a call
blame its member: `TestOneGatewayCannotChooseACallsCode`. *Not promised:* a gateway can drop trades, and can save one
signed by a key that is not a member's; its reader must look the author up.

**P24. Only k of the authority's m keys can admit a member or gateway, issue or revoke a grant, or replace a node.** No
lab run checks this, and [the promise check](../promise-check/README.md) only in part. `TestDecrees`,
`TestRosterRefusals`, `TestTheRosterOnlyMovesForward`, `TestOnlyDecreesArePosted`. A decree takes effect only directly
after the decree that it names, and in a block dated no later than its expiry (`TestADormantDecreeUndoesARevocation`,
`TestAnExpiredDecreeIsRefused`). Dating the block back does not help, unless that height stalls
(`TestABackdatedBlockCannotOrderAnExpiredDecree`). `sealed authority apply` reports success only for a decree in a
verified block (`TestStandbysConfirmARevocation`).

## The tests behind each promise

| | Promise | Held by |
|---|---|---|
| P25 | A removed member or gateway is refused, and saved trades stay. Settlement judges each trade by the keys that held at its block, or stops and says why. No key passes to another name. | The transcripts `grants.txt`, `newcomers.txt`, `settlement.txt`, `first-roster.txt`, `stale-roster.txt` and `replaced-key.txt` in `cmd/sealed/testdata`; `TestACardNeedsItsKeysAndARetiredKeyStaysBound`, `TestGatewaysCannotPassOffAnotherRoster`, `TestARosterFromAnAbandonedOneChangesNoVerdict` |
| P26 | A member that crashes saves a trade once under its reference. A killed settlement misses and repeats nothing. A damaged key file, genesis, slip or line of settlement is refused by name. | `TestAnOutboxSavesOnce`, `TestACrashLeavesNoTradeInTheOutboxForGood`, `TestAFileCutAnywhereIsFinishedTheSame`, `TestEveryBitOfAKeyFileIsChecked`, `TestNoFlippedBitSurvivesAResumption`, the transcript `damaged-files.txt` |
| P27 | A node mends damaged records by itself, old ones within a pass of its scrub and with no reader. It is not ready while it knows of a hole. A batch that is lost for good stops no sitting committee, stops handovers only until the authority writes it off, and is named by every settlement. | `TestAFlippedBitInTheLogCostsOneRecord`, `TestRunbook`, `TestABitInEveryFile`, `TestScatteredBlocks`, `TestScatteredNotes`, `TestScatteredFormat`, `TestReadErrors`, `TestTheScrubMendsColdRotWithNoReader`, `TestADealerMendsAHoleOfManyColdBlocks`, `TestALostBatchIsWrittenOff` |
| P28 | After [the upgrade from 8315baf](../docs/runbook.md#upgrade-from-010), nodes and gateways can be upgraded one at a time, under load. The [version of the protocol](../docs/spec/versions.md) then rises only by a decree and the offers of all winners. A rolling upgrade loses and refuses no trade. A build that is too old stops and says what to install, blames nobody, and stops on nobody's mere word. | `TestTheVersionRisesOnlyByDecreeAndEveryOffer`, `TestLiarsCannotRaiseTheVersionBeyondTheHonest`, `TestOnlyAProvenVersionStopsAMember`; `TestARollingUpgradeLosesNoTrade`, on two real builds; `TestRunbook` |
| P29 | An unused copy of a node is worth nothing two rounds later. A node whose key is used by another, lost or restored raises an alarm, and one command of its operator cures that. A node whose data folder is wiped or rolled back returns with no operator. [Who counts among the 21](../docs/threat-model.md#who-counts-among-the-21). *Broken* by a copy of an ex-dealer that is cut off ([bug 94](bugs/94-an-ex-dealer-keeps-its-share.md)). | `TestAnOldCopyOfAKeyFileGetsNothing`, `TestAFreshCopyRaisesTheAlarmAndTheResetEvictsIt`, `TestTheCommandOfTheAlarmBeatsAThiefWhoKeepsRekeying`, `TestPowerFailsAtEveryWriteOfARekey`, `TestADataFolderThatIsLostNeedsNoOperator`, `TestEveryoneReturnsWhenNoKeyThatTheyKnowIsLeft`, `TestRunbook`, the transcript `keys.txt`. In the lab, a [moving attacker](../docs/lab.md#a-moving-attacker) holds 21 seats of every committee and opens nothing, and [every run checks the nodes' keys](../internal/lab/check/doc.go). Planted: the ratchet is taken out, which opens the vault; a replaced key stays in the key file; a restart locks a node out; a node rekeys only when it offers. In simulation: `TestHeists`, `TestOldCopiesWinNoShares`, `TestACopiedNodeKeyForgesNoAccept`, `TestEveryFlawIsCaught` |
| P36 | Nobody has to trust whoever [assembles genesis](../docs/operators.md#2-anyone-assembles-the-terms). If one operator is honest, nobody can choose the founders: withholding a reveal only forces a new ceremony. | `TestAnAssemblerCannotCheatUnseen`, `TestDescriptorsCannotBeForged`, `TestTheLastDescriptorCannotPickTheFounders`, `TestAWithheldRevealBuysOnlyANewCeremony` |
| P37 | Anyone can [audit](../docs/operators.md#audit) a node's ledger from genesis, with no secret. The audit catches even a quorum that signed an invalid block, and a node that stops short of the proven tip. | `TestAnHonestLedgerPasses`, `TestAQuorumsForgeriesAreCaught`, `TestANodesForgeriesAreCaught`, `TestANodeIsHeldToTheProvenTip`. *Broken* by a flood that keeps auditors away from the node ([bug 69](bugs/69-one-host-crowds-links.md)) |
| P38 | [An energy trade](../docs/clients.md#energy-trades) is a debt only if its other party can read it, so nobody is charged in secret. The Go and TypeScript clients read each other's trades. | `TestOpenRefusesHiddenDebts`, `TestTypeScriptAndGoReadEachOther`, `TestTypeScriptCheatingAuthors` |
| P45 | [A deal](../docs/billing.md) is owed only if both parties signed it, with the keys that held at its block, before it expired. It counts once, however often it is saved. Only both parties together, or the member named `settlement`, can end it. | `TestVerdicts`, `TestNoChangeToAnOfferPasses`, `TestADealHasOneIDWhoeverSavesOrEndsIt`, `TestAReplacedKeyEndsItsOffersButNotItsDeals`, and the transcript `deals.txt` |
| P46 | A statement is exact, adds up to zero, and is whole or fails. No trade stops the office, and no crash changes its tables. Strangers' connections keep no member out. | `TestStatementsAndCorrectionsAgreeWithTheRules`, `TestAStatementWithAWrittenOffTradeIsIncomplete`, `TestNoTradeStopsTheOffice`, `TestKilledAtRandomTheOfficeEndsWithTheTablesOfAFreshRun`, `TestSilentStrangersKeepNoMemberOutOfTheOffice` |
| P47 | The office shows a member only its own trades and sums, unless its grants cover the whole ledger. It cannot forge an entry of an inbox, but [can leave one out](../docs/billing.md#what-the-office-is-trusted-for). | `TestAnInboxHasExactlyTheMembersTrades`, `TestAnOfficeRefusesBadRequests`, `TestAnOfficeCannotForgeAnInbox`, and the transcripts `office.txt` and `partial-statement.txt` |
| P48 | A receipt proves one body, and only the one that settlement gets. Offline, the limit of P1 applies. | `TestAReceiptProvesOnlyTheBodyThatSettlementGets`, `TestOldVotingKeysForgeNoDisclosureForAnAgent` |
| P55 | A node drops history only after reading it back from each of its archives. No crash loses any, and nor does a bad node that shares its bucket. A lost archive refills while 22 other seats have theirs. | `TestPowerIsLostAtEveryWriteOfADrop`, `TestPowerIsLostAtEveryWriteOfTheNodeAndItsFolder`, `TestNothingIsDroppedWhileAnArchiveFails`, `TestABadSiblingCanNeitherForestallNorOverwrite`, `TestANodesKeyDestroysNothing`, `TestAnEmptiedBucketRefillsFromTheOtherSeats`, `TestHistoryOfFormatVersion1MovesToAnArchive`, `TestAJoinedDealerDoesNotVoteUntilItsArchiveHasItsColumns`. The lab reads from the archives every column that a dealer acknowledged and dropped |
| P56 | An archive that is down, slow, full or lying makes old reads slow or `unavailable`. It never causes `unknown_id`, a wrong answer or a disclosure, and holds up no save, handover or recent read. | `TestForgedPagesAreNeverServed`, `TestAStoreWithoutItsOldIDsDeniesNoTrade`, `TestSavingAndHandoversGoOnWhileEveryBucketHangs`, `TestReadsThatWaitForArchivesHoldUpNoRecentOne`, `TestAForgedArchiveOpensNoTradeToAStranger` |
| P57 | After the authority is replaced, its old rosters and anchors stay valid. Retired keys order no decree, and pass off no new roster or anchor to anyone who knows the next committee. | `TestRetiredKeysOrderNoDecree`, `TestRetiredKeysSignNoNewAnchor`, `TestRetiredKeysOfTheAuthorityMisleadNoMember`, `TestRetiredKeysOfTheAuthorityMisleadNoTypeScriptMember`, `TestOldRostersStayValidButNoneCanBeRewritten`, `TestAGatewayObeysNoRetiredKey`, and the transcript `replaced-authority.txt` |
| P58 | Nodes join, move and retire while trades are saved. No such change bears on an open draw, puts an operator in a third of the pools, or empties one. An added node is drawn only once it holds its seat's columns. | `TestNoChangeOfPoolsBearsOnAnOpenDraw`, `TestChangesOfPoolsThatAreRefused`, `TestANewNodeIsDrawnOnlyOnceItHoldsItsColumns`, `TestNewcomersTakeOverEveryPool`, `TestEveryDealerMoves`, and the transcript `changed-nodes.txt` |

| | Promise | Held by |
|---|---|---|
| P16 | One slow dealer, or 21 dead ones, do not stop trades. | `expect` in `slow_dealer` and `siege`; `TestSixtyFourSeatsOrderBesideTwentyOneDead` |
| P17 | Cheaters do not crowd out honest trades, get no honest member throttled, and cause no more traffic. | `expect` in `complaint_storm`; in every run, no honest gateway may refuse or throttle an honest trade; `TestLiarsFrameNobody`, `TestAMemberWhoseTradesArePointedOutIsNotThrottled`, `TestTradesInDoubtKeepNoHonestTradeOut`, `TestManyMembersWithABadTradeEachDoNotShutAQuietGateway`; figures for bytes |
| P18 | Saving resumes with no operator, within 10 s of a partition and 60 s of a blackout. | `expect` in `blackout`; the times are figures. |
| P19 | Bad input gets a stable code and crashes nothing. A failed write stops the node. A call that is out of time begins no costly work, and returns without [waiting behind other calls' splits](bugs/158-calls-outlive-their-deadline.md). | A process that ends by itself fails a run; the fuzz targets; `TestEachMethodRefusesJunkAndTheWrongSender`, `TestEachWriteFailsBothWays`, `TestACrowdOfSavesKeepsItsDeadline`, `TestACallThatIsOutOfTimeBeginsNoCostlyWork` |
| P20 | Overload is answered with "try again after", in bounded memory. | `TestOverloadKeepsTheLedgerBusyAndTheBacklogShort`, in simulation; `TestOverload` of [`make show`](reports/shown.md), on real processes. Beside liars, an overload can still waste much of a dealer's work ([bug 100](bugs/100-unpaced-doubt.md)) |
| P21 | 20,000 trades a second, with the slowest 1% under a second. | `expect` in `peak`, on enough machines |
| P22 | A handover's pause and bytes, and a node's memory and start, do not grow with history. | `TestStartingAndMemoryDoNotGrowWithHistory`, `TestAStartReadsNoMoreOfAnOlderLedger`, `TestNothingGrowsWithHandovers`; for the handover, figures only. *Broken* for memory by the index's tables ([bug 46](bugs/46-index-tables-grow.md)) |
| P23 | A node keeps at most 300 bytes of a past 2 KB trade, a share is at most 600 on the wire beside its [cover and first trip](../docs/spec/batches.md#the-cover), and an idle node is quiet. | `TestBytesPerShare`, `TestBlocksAreMadeOnlyForWorkAndAnIntervalApart`; otherwise figures only |
| P30 | A receipt, a controller and a gateway's start [cost the same at any age](../docs/performance.md#what-newcomers-pay). A start adds one seal for each epoch since the pin or the last anchor, so this needs a monthly anchor. A member sends trades to no committee that is forged or older than its pin ([the limits](../docs/threat-model.md#what-it-takes-to-fool-a-client)), and a damaged checkpoint costs no trade. | `TestNewcomersPayTheSameAtAnyAge`, `TestCommitteeProofVectors`, `TestAPinnedMemberSendsNothingToACommitteeThatHasLeft`, `TestACheckpointMovesThePinAndIsRebuiltIfDamaged` |
| P31 | Liars hold a batch only for [their own turns to propose](../docs/spec/ordering.md#how-long-faulty-seats-can-hold-a-batch). Timeouts grow until an honest committee can meet them, and liars can keep them neither down nor up. | `TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait`, `TestWaitsGrowUntilHonestTurnsSeal`, `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds`, all in simulated time; `expect` in `lockers`. Honest turns are lost until the waits have grown ([bug 202](bugs/202-limits-that-cometbft-met.md)) |
| P32 | [Frames](../docs/spec/gateway.md#frames) and Connect give the same answers under the same limits. A few members or strangers cannot keep the rest out of a gateway, and a slow or lying gateway cannot hold its controllers ([the limits](../docs/threat-model.md#limits-that-remain)). | The tests of the API, the gateway and the SDK run once each way; `TestMembersCannotKeepOutAnother`, `TestStrangersCannotKeepOutStatusOrDecrees`, `TestALyingGatewayCannotHoldItsControllers`. Nor can thousands keep settlement from its pages: `TestNoCrowdCanEndAGrantHoldersPage` |
| P33 | [The beat](../internal/gateway/pipeline/doc.go) and the reserve affect only speed. A lying gateway delays a block by at most half a beat. The reserve gets its shares whenever the other seats fall short of a quorum, so P2 and P16 hold with it. | `TestALyingGatewayDelaysABlockByHalfABeat`, `TestTheBeatStretchesOnlyForAStandingQueue`, `TestTheReserveIsCalledUpOnlyWhenNeeded`, `TestForgedAcksDoNotDismissTheReserve` |
| P34 | [A node that is behind](../docs/spec/fetching.md) floods no slow link, gets every piece that an honest peer serves, and catches up over a link of 1.25 times the ledger's growth. | `TestSilenceDoesNotOpenTheWindow`, `TestLiarsAreMetOnceForAWholeBacklog`, `TestCatchingUpOverAnyLink`, `TestCatchingUpOverALongLink`, `TestLiarsAloneCannotMakeALinkSeemLong`, in simulated time. *Broken* with a round trip of 600 ms beside liars or while trades go on ([bug 115](bugs/115-long-round-trips.md)). |
| P35 | A process that has waited 10 s for one thing [logs what it is and, where it knows, who could end the wait](../docs/runbook.md#stalled-ledger). | `TestEachProcessLogsWhatItWaitsForAndFromWhom`, `TestOnlyAWaitForOneItemThatLastsIsLogged` |
