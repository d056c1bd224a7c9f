# Urgent renewals, and version 3

[Escrow](escrow.md) made every request for a renewal wait 15 minutes, so that liars could add no epoch. That left a stolen seat with its thief ([374](bugs/374-a-stolen-seat-outlasts-a-reset.md)), a moved dealer cut off ([373](bugs/373-a-move-waits-after-a-lapse.md)) and a gateway shut out ([500](bugs/500-a-crammed-gateway-waits-after-a-lapse.md)).

## Which requests need not wait

Only the last option was built. The others' figures are by arithmetic, but for version 1's.

| Option | Epochs that 21 liars add to a round | Verdict |
|---|---|---|
| None, as in version 2 | 0 | Breaks P29: a reset needs the authority too |
| Version 1's rests and ration | 49 | They left five bugs open |
| One prompt renewal a round, for anybody | 1 | A liar takes it first |
| One for each seat | 21 | The thief has the node's key, and takes its victim's turn |
| The reset itself opens one | 21 | A node that has lost its machine cannot offer yet. Beside 21 dead dealers the attempt lapses, and the turn is spent |
| **A request after a reset, once for each seat; f + 1 requests, once; a move, once for each seat** | 21, and only with their operators' keys | Chosen. No thief of a node can spend its turn, and no liar another's |

Liars that only ask still add nothing. Beside one honest request they can add one more.

A reset of a winner that has already offered counts in the next epoch, because the attempt seats the thief's keys.

## How a ledger comes by the rule

Every node applies the rule to every block, so an earlier build cannot follow a renewal that opens sooner.

| Option | Verdict |
|---|---|
| Committees of version 3, and a new format of genesis | [Built first](prototypes/committees-of-version-3.patch), and it passed. But a committee's version stops every earlier member, for a rule that no member applies |
| A switch in the state, which changes what a request does | An earlier node would take the same note to another state, store that, and keep it after its upgrade |
| **A new kind of note, the urge** | Chosen. No old block has one, so all replay as they did. An earlier node stops at it with a sound folder. Members and gateways do not read it |

Whether an urge is valid follows from what e4252846's snapshots hold already. The only new state is what urges have spent, and that takes no bytes until there has been one.

Dealers vote for an urge once version 3 is allowed: by decree, or by the founders' offers. So the upgrade of an old ledger can be undone until its authority says otherwise, and a new one needs no decree.
Unlike later versions it does not wait for all 64 offers, since e4252846 would answer such offers with a committee of version 3. `propose` refuses instead, while any node says that it is too old.

The price of sparing the members is that an earlier node or auditor says `a note of kind 10`, and not `too_old`. The auditor even calls the block bad. [Bug 507](bugs/507-an-urge-that-cannot-be-sealed.md) is another.

Two cases still wait, for at most 15 minutes: a seat's second reset in a round, and a reset whose node has not asked before a draw opens and lapses.

## Is anything weaker than e4252846 promised?

A model that did not build urgent renewals held them against that build's promises.

| Question | Verdict | Evidence |
|---|---|---|
| Can one leave fewer holders? | No. Once open it is an ordinary renewal, and its committee's first block waits for all columns | `TestALiarThatAsksForRenewalsLosesNoOldTrade` now plays urgent ones too |
| Is secrecy weaker? | No. It seats the same nodes, and a draw that is due comes first. Its closing moves no draw | 400 heists, and [`moving_attacker`](rows-secrets.md#runs) with 32 resets |
| Can liars stop earlier nodes before the decree? | They could | Fixed: [628](bugs/628-dealers-gave-way-to-an-urge.md) |
| Does a version above 2 take all 64 offers? | **No,** and an early decree does more harm | Open: [508](bugs/508-an-earlier-auditor-calls-an-urge-bad.md) |
| Can one refusing dealer keep a reset from its renewal? | Only an honest one that differs, and only if no majority is left without it: at four seats, beside one that cannot vote | 628 and 508 |
| What do 21 more epochs in a round cost? | 21 pauses, of 0.3 to 1.4 s in that run, and 113 KB more for a newcomer with no later anchor. Each takes a reset that names its operator. No promise bounds the epochs, so it stays | `TestLyingOperatorsAddOneEpochEachAndDelayNoEviction` |

Two cures were weighed and not built. Growing rests between urges would cut the 21 to about eight, but lying operators could then put off an eviction for five minutes. A flag that 64 offers set would restore that rule, but it changes snapshots, and one dead or lying winner in each handover would keep P29 from an upgraded ledger for good.
