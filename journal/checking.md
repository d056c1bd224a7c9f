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
it timed only the last handover, and from when the checker had finished reading the logs. The [vigil](../docs/lab.md#erasure) (2e5f859) times every one, from each node's own block. The old check remains beside it.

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
