# Trying to break the new engine, its upgrade and the new delivery

[The new engine](ibft.md) made safety our own code's. A tester who wrote none of it, a model, tried to make it fork, lose a trade that had a receipt, serve a revoked grant, or halt.
Nothing forked, was lost or was wrongly served. Three attacks delayed saving, and one made dealers send without bound. All four came from reading, and none from a run of real processes.
All runs shared a busy machine.

| Bug | What liars could do | Before | After |
|---|---|---|---|
| [199](bugs/199-liars-kept-the-waits-down.md) | Keep the waits from growing beside one slow dealer | No trade for 99 to 681 s | 17 to 20 s |
| [203](bugs/203-a-lock-whose-block-nobody-had.md) | After a loss of power, have proposers search for a block that nobody has | No proposal | The honest lock is proposed |
| [200](bugs/200-a-fetched-closing-seal-was-kept-quiet.md) | Have one dealer leave an epoch without telling the rest | 1.6 to 7.6 s | 20 ms |
| [201](bugs/201-a-repeated-delivery-fetched-again.md) | Repeat a delivery 50 times at a dealer that keeps no spares | 100 columns fetched | 2 |

## What held, by reading

- **What is durable first.** A report and a prepare wait for their round, and a commit for its lock, in both copies. A revocation is noted before the lock, and is cleared only by a lock that proves that it has no seal.
- **Replays.** Every signature binds the ledger, epoch, height and round. Statuses are unsigned, but f seats move nobody.
- **Memory.** A seat has three votes, five early messages and one block kept. That is about 4 MB.
- **An old folder beside a later record** signs nothing until it has caught up.
- **The import.** The old signer wrote both copies for every signature, and its lock was its last precommit for a block. So the imported record covers all that left.
- **Covers.** Fetched spares give a dealer what a gateway could always send it in their place, so the argument for any 22 honest dealers is unchanged. An ack waits for the column, the key shares and the spares. It still goes out if the spares cannot be written, as before ([89](bugs/89-dealers-that-were-away.md)).
- **Relays that wait.** A lying gateway can keep 8 calls waiting on a link between honest dealers, which has room for 512.

## Real processes

Each lab run had 7 dealers, 10 nodes, 3 gateways and 100 trades a second for 100 s, with `--safety-only`, at d064e787. No check found a violation, no read failed, and saving resumed within 0.8 s of the end of each loss of power.

| Liars | Other faults | Saved |
|---|---|---|
| Two `twins` | Five losses of power: of all three times, of three dealers, and of the next three proposers | 9,922 of 9,922 |
| Two `locker`s | Five losses of power, one of them a second after a call for a handover | 9,939 of 9,939 |
| Two `hollow`, and the gateways `selective` and `junk_roots` | Four losses of power, one of them of the incoming committee | 9,948 of 9,948 |
| One `twins` | An old disk and a wiped one, three losses of power and a handover | 10,127 of 10,127 |

`twins` bites: in the first run the two proposed rival blocks in 224 rounds. Only one honest dealer got proofs against them, since votes go to the proposer alone and the liars held the other two odd seats.

The promise check held at 7 dealers and 50 trades a second, on seed 4701, with ten scenes: `few-returned`, `revoked-grant`, `wipe-a-third`, `lying-dealers`, `lying-gateways`, `liars-and-a-crash`,
and in a handover `churn`, `split`, `roll-back-a-third` and `kill-everything-and-spoil-a-third`.

## The upgrade

A copy of the promise check got one more scene, which is not in the repository. It starts 14 nodes of 8315baf under the check's load, revokes a grant, and kills all processes but one pool, which runs the old build on.
The rest start on the new build. One more pool is then put back to a copy of its old folders, and the old binary is started on one folder before and after that. Last come `allow-version 2`, two handovers, and the straggler's upgrade.

| Killed | Build | Verdict |
|---|---|---|
| Between handovers; while dealing; as a new committee sits | d064e787 | Held, three times |
| While keying | d064e787 | P26 broken: an old `sealed settle --follow` ended with `too_old` |
| While keying; and in a refresh, while keying and while dealing | 826d30ab | Held, three times |

The broken run was the scene's mistake. It had left out the runbook's step 4, and the later runs wait until no member's command runs the old build.
In all seven, a trade was saved within 0.5 s of the last process's start. The old binary exited with `bad_config`. It left an upgraded folder as it was. It did write in a restored one before the watermark stopped it, and the new build then opened that folder.
A straggler stops at the block that brings in version 2, with a message that reads like damage. The runbook now quotes it.

## The tests that were replaced

- **Sixteen checks were taken out of the machine, one at a time, and twelve went unnoticed** by the tests of `ibft`, `consensus` and `signing`. Among them were a header's turn, a proposal's signature, a quorum's kind, the epoch, and a ledger that is behind its record. `guards_test.go` now catches all twelve.
- **Several [heirs](ibft-tests.md) were looser than the tests that they replaced.** `honest_turns_test.go` has the old limits again, and four are missed ([202](bugs/202-limits-that-cometbft-met.md)). The scenario of old blocks that hold the timeouts down had no heir, and was bug 199.
- An idle committee's laggard had no test, and has `TestADealerCatchesUpWithAnIdleCommittee`.
- Three of the four scenarios of misleading links, and the count of open files after a stop, still have no heir.
- The tests that changed with the new delivery are as strict as before, by reading their changes.

## After the fixes

- The four lab runs were repeated at e167009f, and again saved every trade with no violation.
- The engine's simulator found no fork or halt in 2,000 new seeds with 104,085 crashes, nor in 3,000 on a draft of the fixes. Seven liars' tricks over a whole epoch at 64 seats kept their limits.
- The promise check ended as incomplete at e167009f. The lab's `refuser` had panicked on a short delivery, which has no commitments. With that liar mended, on ff4fecdf, the same ten scenes and seed held.

## Three later changes

None gave a finding.

- **Proposals that name certificates by digest,** by reading. The proposer's signature covers the restored body. A lying gateway can push only its own certificates out of the cache, which costs a round trip. Each offer makes every waiting proposal look for its missing digests again, so 21 liars can add up to 5,376 look-ups to an offer for a minute at a time. That was not measured.
- **Repeats of a certificate only on a sign of loss,** by reading. The probe goes to the offer that was sent longest ago, so one that can never be ordered starves no other.
- **One tolerance of bad shares for all members.** An offence still takes f + 1 refusals or a malformed request. With 16 dealers, five `refuser`s, a `selective` gateway, 200 cheaters, a loss of power and a handover, all 18,022 honest trades were saved and none was throttled, while 5,105 bad ones were. An upload that its link cuts short is no offence (`TestATradeThatItsLinkCutsShortIsNotMalformed`). The margin is gone, though: during a siege, one more dealer that refuses wrongly, or one fault in a controller, costs a member four minutes at that gateway.

## Wrong guesses

The first liar for bug 199 let its own turns time out. Those count toward a majority, so it helped the waits grow. The first test for bug 200 had pools of one, and passed.

## Not tried

64 real dealers, real liars during the upgrade, a loss of power during it on real processes, and the Spin model.
