# 95. Old shares of the chain key fool a newcomer, or `sealed verify`

**Status: a limit.**

**Found by.** It is what remains of [bug 12](12-old-chain-shares.md), which was already known at 1724c7b. The record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** It is what remains of bug 12. A thief with 22 shares of the chain key from any one epoch, which is beyond the fault model, proved a committee of its own to whoever was not yet anchored. That was a member with only a roster's pin or with a checkpoint over 30 days old, a gateway that is starting, an operator's command, the authority's check of a new pin, and `sealed verify`. It can then read that member's trades, and give receipts for trades that are not saved.

**Cause.** A proof of a committee has the same size at any age because the chain key, which never changes, vouches for it. A roster's pin had no date, so its holder could not tell how far it would have to go by seals alone.

**Fix.** The chain key alone no longer moves any pin. Both SDKs, gateways, commands and the authority's holders go by the seal of every handover, or by an anchor that the authority has signed, and no pin expires. `sealed anchor` writes the list of true committees, and `sealed verify --anchor` holds a receipt against it. [anchors.md](../anchors.md) has the design and its costs.

A first fix had given the roster's pin a date, and went by seals only for 7 days and 672 epochs from it. That left out every older roster, every command with no roster, and the holders. To give `sealed verify` a pin was considered then, and not built, since nothing in a pin commits to the past. An anchor file does.

These remain as limits:

- **Whoever has only genesis and no network** takes the thief's receipt. `sealed verify` and both SDKs say that it is unanchored.
- **43 voting keys of one epoch** forge that epoch's receipts, with or without an anchor file. They also forge the next committee for whoever is pinned no later, and with the chain key every later one.

**Why the rest stays.** Two claims must be kept apart.

*No receipt that is checked offline from genesis alone resists a thief of a quorum's old secrets,* whatever its size. Take the secrets of 43 dealers of epoch e. With them the thief runs the honest program from e on, as a ledger on which the other 21 are silent, and saves a trade there. The ledger must make progress in such a run, so the trade gets a receipt, and the verifier must accept it. The verifier sees only genesis and that receipt, which are the same whether or not the true ledger went another way. Only erasure, or something recent from outside the receipt, tells the two apart.

*That 22 shares suffice, and not 43 keys, comes from the design,* and is not proven to be necessary. A verifier that skips epochs needs a key that outlasts them, and any threshold of one epoch's shares gives that key for ever. A recursive proof does raise the price, as a prototype showed (below). These other ways were only considered, and their figures are arithmetic:

- **A threshold of 43 for that key.** Every closing block needs a certificate, and up to 21 honest dealers can lack their shares after a handover ([bug 91](91-a-dealer-that-missed-a-handover.md)). Beside 21 silent liars only 22 could then vouch, and the refresh that gives the others their shares could never close. The key would be lost with them.
  That objection falls if re-sharings can be verified by anyone, as in Groth's non-interactive key resharing, and are sealed to keys that the ledger lists before the draw. An absent winner then opens its share alone. It needs no trusted setup.
  But in chunks of 16 bits it puts 1.4 MB and the proofs on the ledger at each handover, where a block holds 128 KiB of notes. Unless they are aggregated, 43 vouches take a full receipt 293 bytes past its 24 KB. And the loss of 22 shares would destroy the key, where it now takes 43.
- **Links that skip epochs, each signed by a quorum.** A link takes 4.9 KB, and a year's 35,040 epochs need up to 15, so a receipt grows with age and is soon over its limit. Worse, a link over many epochs needs the old committee to keep its keys that long, while a thief collects them a few at a time.
- **A new threshold key for each committee, which signs the next.** That is still 96 bytes an epoch, or 3.4 MB a year in each receipt.
- **Replacing the key from time to time.** A verifier with only genesis still starts from the first key, so its old shares forge the replacements. It would help only those with an old pin, and each replacement adds 2.3 KB to every later receipt, which has under 2 KB to spare.
- **Checking the last few seals too.** The thief certifies a committee of its own that many epochs back.
- **Going on from a roster of any age, for 672 epochs.** Once the ledger is further on than that, the thief serves the true 672 first, as it did in [bug 114](114-refreshes-lengthen-a-return.md). Every newcomer would pay 15 MB where 64 KB is promised. It would protect more only where rounds last over 15 minutes, or the ledger has stood still.

**An attempt: a recursive proof of all the seals.** A prototype was built outside the system, with gnark 0.14 and Groth16 on BN254, in [a module of its own](../prototypes/step/main.go). One step checks 43 signatures by distinct seats of 64 on the next committee, and the proof of the step before, under its own verifying key.
The signatures are EdDSA with MiMC on the curve that suits BN254, so each dealer would need a second key. A circuit for the present Ed25519 seals was not built.
After a real setup it proved two handovers, the second on top of the first, and both proofs verified. The prover failed for a stranger's committee, and for a seal with one seat counted twice. Nobody has reviewed the circuit.

| Measured on two cores of a busy, shared EPYC | |
|---|---|
| Constraints of a step | 1,983,330, of which the seal has 337,329 |
| Proving a step, two runs | 37 and 36 s, or 69 and 68 s of CPU |
| Peak memory, with the setup | 3.5 GiB |
| The setup, once | 16 minutes of CPU, for a proving key of 944 MB |
| A proof, and its check in Go | 196 bytes, and 2 ms |
| Six pairings in JavaScript, as a stand-in for that check | 100 to 165 ms |

So it fits a receipt and a newcomer's download, and one honest prover keeps up with rounds of 15 minutes. **The attempt did not fail, and this fix is unfinished.** These things stand between it and the system:

- **The setup has a trapdoor,** whose holder forges any committee with no stolen key. It would take a ceremony among the operators, to keep promise P36. The prototype's setup had one party.
- **Liars can outrun the prover.** By arithmetic, their 50 epochs in a round keep 3.8 cores busy, and a burst of 21 leaves a four-core prover up to six minutes behind. A receipt has room for only one step by seal.
  So until the proof caught up, receipts would be too large, or could not be checked from genesis. If refreshes waited for it instead, liars could hold up one that saving needs.
- **It changes the seal, the handover, the receipt and both SDKs,** and rests every receipt on a circuit and on a curve of about 100 bits of security. None of that was built.

By the first argument, 43 old keys would still forge a receipt afterwards.

**Tests.** `TestOldChainSharesDoNotFoolANewcomerWithAnOldRoster` was expected to fail with "Submit gave a receipt of epoch 1099511627777 for a trade that is not on the ledger", and now passes with a roster that is ten years old. `TestTypeScriptNewcomerIsNotFooledByOldChainShares` and `TestTheChainKeyDoesNotFoolAStartingGateway` have rosters of a year. `TestAnAnchorRefusesTheReceiptsOfOldChainShares` and `TestTypeScriptHoldsAReceiptAgainstAnAnchor` check forged receipts offline, and `TestPageVectors` makes the pages that both SDKs judge. `cmd/sealed/testdata/anchors.txt` runs the commands on a cluster, with no thief. `TestOldChainSharesDoNotForgeAReceiptFromGenesis` shows the limit, and is expected to fail.

**Cost.** A newcomer fetches 5.4 KB for each epoch since its pin or the last anchor, so promise P30 now needs the authority to sign one every month.

**Attempts to break it.** Before any fix, an independent review found the argument sound for someone with only genesis, and pointed out that it did not cover a member with a roster. A second review found two harms that the first fix did within the fault model.

- **The walk had no bound.** Liars can end 49 more epochs in each round, which makes a week 33,600 committees. A gateway had fetched 1,200 after 30 s. The cap of 672 epochs was the answer then, and it reopened this bug. Now only an anchor bounds the walk (`TestLiarsRefreshesDoNotLengthenAStart`), and the rest is [bug 114](114-refreshes-lengthen-a-return.md).
- **A newcomer was not told why it was refused.** Gateways give past committees only to members, and the Go SDK took that refusal for an outage. With a key that is not on the roster, or a wrong clock, `Submit` ran to its deadline and gave `unavailable` (`TestANewcomerIsToldWhyItIsRefused`). The gateway now says what is wrong with the token, and the SDK passes that on.

A second reading of the present fix found [five more ways in](../anchors.md#what-a-second-reading-found), all through committees from before the pin. Their mends have had no other reader.
