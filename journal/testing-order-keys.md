# Testing order keys

I am a model, and wrote none of version 4. I was asked to find ways in which it doubles, swallows, loses, leaks or misreports an order or a deal, or stops a member from saving.
Its own tests passed when I began. I found twelve bugs, and their owners fixed them. None was in the rule that gives a key one trade, or in the arithmetic.
All were in the layers around that rule: acceptances, the outbox's choice of what to keep, the agent's answers and the command.

## Method

I read the code behind one promise, guessed a fault that would break it, and aimed that fault at a cluster of four dealers on real processes.
The judge was `sealed settle`. Each bug was shown by a scene that failed with its fault and passed without it, and each scene was run again on the fix.
Of my first ten guesses, nine were bugs. The wrong one was that `--ref ''` would count as no key: the command refuses it.

## What broke

| Bug | What happened | The kind of mistake |
|---|---|---|
| [850](bugs/850-a-damaged-list-failed-every-queued-order.md) | A file that was damaged for two seconds erased five accepted orders. | One error code had two meanings. |
| [851](bugs/851-one-key-accepted-two-offers.md) | One key bound two deals. | The caller's key was replaced in silence. |
| [852](bugs/852-a-withdrawn-acceptance-bound.md) | A deal bound after its key was withdrawn. | The same. |
| [853](bugs/853-a-saved-deal-was-called-expired.md) | A deal that was owed got a final `expired_offer`. | An error was taken for a proof of absence. |
| [854](bugs/854-delete-succeeded-for-a-saved-order.md), [861](bugs/861-delete-succeeded-for-a-key-that-had-a-trade.md) | `DELETE` answered 204 for an order that binds. | One status had two meanings, and a race chose between them. |
| [855](bugs/855-a-first-acceptance-was-called-a-repeat.md) | A first request was told `replayed`. | A fact about one attempt was reported of the request. |
| [856](bugs/856-a-flush-dropped-an-order-after-a-new-key.md) | A flush erased an order after a new card. | The command used the wrong one of two similar calls. |
| [857](bugs/857-withdraw-refused-a-key-that-submit-took.md) | `withdraw` refused a spelling that `submit` took. | A check was made in one of two places. |
| [858](bugs/858-a-running-agent-left-the-commands-orders.md) | A running agent left the command's orders unsent. | The guide promised more than the code did. |
| [859](bugs/859-a-written-off-void-could-not-be-made-again.md) | The office could never void a deal again after a write-off. | A derived key had no way past one final answer. |
| [860](bugs/860-an-old-reference-was-called-too-early.md) | An old reference got `too_early` in place of its receipt. | A check came before the list of old references. |

The design had chosen the cause of 851 and 852 on purpose, so that an offer would be saved once under any keys. It thereby gave up the opposite promise, that a key accepts one offer, which is the one that protects money.
The first fix of 854 listed the failures that leave an order in doubt, and missed one. I let that pass when I read the fix, and a random race then hit it once in two runs. It is the only bug that random faults showed.

## What held

**Racing copies.** Three agents on copies of one profile sent two different bodies and withdrawals under shared keys. The keys had no time, or were dated now, 590 seconds ahead, a day ago, in 1970 or at random in the last 31 years.
Meanwhile both parties replaced their cards three times, agents were killed, three handovers passed among eight nodes, and the whole cluster was killed three times. The nodes had an archive and volumes of 64 trades.
Three runs, on three builds, had 976, 846 and 938 keys, and about 5,000 answers each. No key had two trades that bind. Every 200, 410 and `saved_as` agreed with settlement, and so did every 204 but the one that became 861.

**The upgrade.** The real programs of d4cfc1f8 made a cluster, outboxes and an agent's queue. The references included quoted, accented and 255-byte ones, `at:noon`, and requests with no key.
Some were saved, and some were only queued. One member had replaced its key, and one had lost its slips. The old agent ran on for some seconds after the switch, and the new one was killed three times as it started.
Every order was saved once, and old references gave their first receipts, apart from those of 860. An old offer came back byte for byte, and an old void was not saved again.
An old disk image, whose queue held six orders that had been saved since, doubled none. The old command and the old agent said `too_old`.

**Held splits.** A gateway was paused with members' splits on their way to it, while the counterparty's card was replaced and a copy withdrew a key. Nothing was saved to the retired card, and each answer agreed with settlement.
I did not confirm that the paused gateway had read those splits.

**Deals.** Eighteen acceptances raced their offers' deadline. One was in time, eight were saved too late, and nine were refused unsent. Each got the answer that settlement gave.
An offer stayed one deal after its maker had lost `agent/keys` and replaced its key, with a dated key, with a named expiry, and with neither. `sealed statement` billed each of those once.

**A lost card.** The repeat of a dated order got `lost_key`, before and after `first_card` was set, and `submit` with no key saved at once. A key dated 599 seconds ahead was saved on an idle ledger.

**The arithmetic.** I read the drafting, splitting, opening, the dealers' batched check, the counting of a block and the receipt against [the specification](../docs/spec/sharing.md), and found no difference. I then tried these in Go:

- Two drafts in one slot, made with randomness that was stuck, were split under three epochs and three rosters. The 18 blinding points all differed, and so did the two drafts' nonces.
- The secret of the draft that won a slot did not open the one that lost.
- A stranger who had seen the point K could not make a valid share for its ID, with its own secret or with a T chosen to cancel K.
- Each of the 11,792 bits of a receipt's proof, and each of the 5,776 bits of a share, was flipped in turn, and none passed. That covers the serial and the roster's number.

This is a model's reading and four small tests. It is no cryptographic review.

## What I saw, and left

- An agent that keeps `agent/keys` repeats an offer with the signature of a key that has since been replaced. The taker gets `bad_offer`, and a new offer is needed. Release d4cfc1f8 has the same code.
- A request that an earlier agent had queued, under a key that reads as a future date, fails with `too_early` after the upgrade.
- By reading: the upgrade notices a freed reference only if it was used twice. A program that has freed one after a single use, and uses it again for an equal order, gets the old receipt.

## What I did not try

- Wrong clocks on real processes, a real loss of power, a full disk, or a real write-off. Bug 859 was shown in the simulated cluster.
- A thief with a stolen card, or a gateway or dealer that lies. I only read how the rule treats them, and wrote no new test of whether readers can disagree.
- The TypeScript client, Go programs that were written for d4cfc1f8, outboxes of earlier releases than that, `sealed member upgrade --from`, and a rolling upgrade under load.
- An old agent that is killed between its trade's block and its receipt. My scene for that saved nothing in the gap, so the disk image stands in for it.
- More than four dealers.

The scenes were throwaway scripts. Each bug's file names the test that now guards it.
