# Every attack that was tried, and its defence

Reviews by models found these attacks, and tests now mount them. [The threat model](../docs/threat-model.md) says what an attacker can still do, and [attacks](attacks.md) tells of one review.

## Attacks on the design

| Attack | Defence | Mounted by |
|---|---|---|
| Copy a dealer's delivery key, so that equal pads cancel | The seat is in the pad; keys come with proofs of possession | `TestCopiedDeliveryKey`, `TestCopiedKeysAreRefused` |
| Delay honest winners, to take their seats or draw again | The winner owns the seat; a lapse costs a whole round | `TestDelayWinsNoSeatAndNoSecondThrow` |
| Cheat an incoming dealer that cannot complain in time, then fall silent | Late opening; votes need no vault share | `TestLateOpening`, `TestLateOpeningRevealsNothingOfAnHonestDealer` |
| Re-share under a multiple of an honest ephemeral key, so that a complaint opens a 22nd sub-share | A proof of knowledge of that key; fresh polynomials | `TestBorrowedEphemeralKeyIsRefused`, `TestUnacceptedResharingsLapse` |
| Post junk column roots for 21 honest seats | Such a seat keeps 22 checked columns, and shows them to the dealers, who then refuse the gateway | `TestJunkColumnRoots`, `TestForgedColumnRoots`, `TestAGatewayThatForgesRootsIsRefusedByAll` |
| Withhold or spoil the spare columns that other dealers need before they acknowledge | Each is checked against the header, and enough signers are honest; a source that fails is asked last | `TestDealersGetSparesPastLiars`, `TestLiarsCannotStopASearchAndDelayOnlyTheFirstFew` |
| Have a batch saved without the columns of some honest seats, stay silent so that their spares fill the disks, or push out other gateways' spares | Each dealer checks the cover; spares have a cap, which stops no ack and falls on the gateway that has the most | `TestADealerAcknowledgesNothingWithoutACover`, `TestOneGatewayCannotPushOutTheSparesOfAnother`, `TestSilentSeatsFillNoDiskAndStopNoSaving`, `TestFirstTripsThatLeadNowhereAreBounded` |
| Save again a trade that one has read | The signature covers the ID and the readers | `TestReaderCannotSaveATradeAgain` |
| Get receipts for two trades with one R and birth | One position for an ID, fixed by the block | `TestTwoTradesWithOneRGetOneReceipt` |
| Name oneself the reader of a victim's R | The commitment binds the proof of r; only trades that count are served | `TestACopiedRNamesNoNewReader`, `TestTradesWithoutTheirSecret` |
| Have one blinding polynomial answer two challenges | It is derived from all that the challenge is | `TestOneBlindNeverMeetsTwoChallenges` |
| Deal shares off the polynomial, or columns off the codeword | The proof z; the fingerprint | `TestSharesOffThePolynomial`, `TestResponsesOffThePolynomial`, `TestColumnsOffTheCodeword` |
| Make a trade open two ways | Every reader redoes the split | `TestSecondCiphertextIsNotVouchedFor`, `TestLiarsCannotSteerAReaderToAnotherKey` |
| Read with a victim's R as one's key, to learn a pad | Each use of a shared point has its own label | `TestPadsServeNoOtherPurpose`, `TestAnswersShowNoSecret` |
| Pool 21 outgoing and 21 incoming dealers | Each re-sharing is a fresh polynomial | `TestPooledSecretsAcrossAHandover` |
| Vote two ways, or make a dealer forget its lock | Quorums; the signer's record | `TestChaosNeitherForksNorHalts`, `TestPowerFailsAroundEveryWrite` |

## Attacks that worked on the code

In each row the first test fails without the defence.

| Attack | Defence | Mounted by |
|---|---|---|
| Restart the dealers between a receipt and their commit: they deny the trade | Only a voter denies, once it has every block that it precommitted | `TestVotersDoNotDenyATradeAfterARestart` |
| Just after a grant, let its holder hear only 21 liars and a dealer that lacks the block: it is told no | A refusal takes a quorum of voters, each with every block that it precommitted | `TestLaggingDealersDoNotRefuseANewGrant`, `TestVotersDoNotDenyAGrantThatMayBeInForce` |
| Founders who have lost their seats pose as the committee, and confirm a revocation that was never ordered | `apply` succeeds only on a verified block that holds the decree. The registry is proven against a header, and is "unknown" unless a quorum confirms that header as the latest | `TestStandbysConfirmARevocation`, `TestFoundersConfirmARevocation` |
| The same liars claim a height of 10¹², and the console shows every dealer as lagging | Its height comes from sealed headers alone | `TestStandbysPoisonTheConsole` |
| Have a grant signed under a future number, and post it after the revocation | A decree names the one before by a link that covers that one's signatures, and it expires | `TestADormantDecreeUndoesARevocation`, `TestADecreeSignedEarlyCannotFollowALaterOne` |
| Replay a signed decree that cannot be ordered, until gateways shed the one that replaces it | Each decree has its own allowance, an expired one is refused, and dealers keep none that is ahead of its turn | `TestReplaysOfARivalDoNotKeepADecreeOut`, `TestADormantDecreeDoesNotKeepLaterOnesOut`, `TestADormantDecreeTakesNoRoomOnTheAgenda` |
| Date a block back, to order a decree that has expired | Voters also go by their own clocks. Only a height that stalls can still seal it, so `apply` calls a decree expired only on a later block | `TestABackdatedBlockCannotOrderAnExpiredDecree`, `TestApplyCallsADecreeExpiredOnlyOnProof` |
| Hide the retirement of a stolen key from a member with an old roster, so that its trades go to the thief | Each name is [resolved](../docs/spec/members.md#sending-to-a-name) under the roster that a quorum says is in force | `TestANameResolvesToTheKeysInForce`, `TestFlushSendsNothingToARetiredKey` |
| Serve a member the signed roster of a change that was cancelled | Names resolve only under the roster that a block names | `TestARosterThatWasNeverOrderedResolvesNoName` |
| Hand the holders a roster that was signed but never ordered, and have the next one made from it, to bring back a retired key | A roster names all that it descends from. The ledger and every reader refuse one from another line | `TestARosterFromAnAbandonedOneChangesNoVerdict`, `TestARivalFirstRosterGivesNoVerdict` |
| Serve an auditor only the start of the ledger | The audit must reach the tip that the dealers confirm | `TestANodeIsHeldToTheProvenTip` |
| Hand in the last descriptor, and try keys until the founders are mine | The founders are drawn by commit and reveal, after the terms are signed. Withholding a reveal is public, and buys one more draw for each new ceremony | `TestTheLastDescriptorCannotPickTheFounders` |
| Steal the founders' identity keys years later, and found the ledger again for a new client | Founders sign with founding keys, which every node destroys after epoch 0 | `TestKeysStolenAfterTheFoundingForgeNoLedger` |
| An author gives a gateway the counterparty's one-time key, to forge the dealers' refusal or frame them | Answers are also sealed to a key drawn for that read | `TestKnowingTheReadersKeyForgesNoRefusal`, `TestKnowingTheReadersKeyFramesNoDealer` |
| Bill a member under its true address, with junk for the tag by which it would find the trade | Every reader recomputes that tag | `TestATradeThatItsCounterpartyCannotReadIsMalformed` |
| Lie to a member about a bait, and know its later reads by the dealers that it avoids | A party's read remembers nothing | `TestDealersCannotMarkAMember` |
| Force a retry while a program reuses its draft's buffer, and XOR the two ciphertexts | Drafts are opaque copies, and the nonce is a hash of the plaintext | `TestAChangedDraftReusesNoKeyStream`, `TestADraftDoesNotShareItsCallersBuffers` |
| Have a split, a proof or a re-sharing repeated until one bit flips in it | Fresh randomness in each split and each proof to a reader; the rest is computed twice | `TestOneFaultInARepeatedSplitKeepsTheSecret`, `TestOneFaultInARepeatedProofKeepsTheShare`, `TestAMiscomputedResharingIsNotPosted` |
| Wait for a flipped bit that makes an honest re-sharing look bad, or seals one to a wrong key | A complaint must convict twice, against what its dealer signed. A re-sharing names the keys that it is sealed to | `TestOneFlippedBitGivesAwayNoSubShare`, `TestAResharingToTheWrongKeysIsRefused` |
| Have a node sign one ack or vote again and again, until one bit flips in it | In Go, each signature is computed twice and verified before it is released | `TestOneFaultInARepeatedSignatureKeepsTheKey`, `TestAFlippedBitInThePublicHalfKeepsTheKey` |
| Collect a member's tokens or cards until one is signed twice, once with a flipped bit | Each is signed with a random salt | `TestOneFaultInARepeatedTokenKeepsTheKey`, `TestTwoProofsOfPossessionShareNoNonce` |
| Put terminal control codes in a refusal or a status | Text from other processes is sanitized on arrival | `TestAGatewayCannotWriteOnTheTerminal`, `TestANodeCannotWriteOnTheTerminal` |
| Show a person a receipt whose first `position` is false | A repeated field is refused | `TestAnyTamperingFails` |
| One quick dealer gathers a gateway's polls, then drips old blocks | The gateway also asks a random dealer every 200 ms | `TestOneLiarCannotKeepAFollowerBehind` |
| Twenty nodes claim to be ahead, so that a dealer never asks an honest one | Each claimant has an equal chance | `TestFalseHintsDoNotKeepADealerBehind` |
| A stranger takes all the room for calls with no token, and members cannot learn the next committee | Such calls are charged to their address | `TestAStrangerCannotKeepMembersFromNewCommittees` |
| Send a certificate or a hello that takes up to 80 times its size to keep | A handshake reads at most 4 KiB from a server, and 8 KiB from a client | `TestADiallerRefusesACostlyCertificate`, `TestANodeRefusesACostlyHello`, `TestAClientRefusesACostlyCertificate`, `TestAGatewayRefusesACostlyHelloAndServesBrowsersALongCertificate` |
| A gateway pads its status with unknown fields, which a console keeps | The Go client discards them | `TestAClientKeepsNoUnknownFields` |
| A gateway has its disk quota charged for a small decoy with the batch's header | A larger repeat pays the difference | `TestADecoyDoesNotMakeItsBatchFree` |
| One dealer pads true blocks or committees, until gateways run out of memory | Whatever outlives a reply is a copy. Blocks must be consecutive from the height asked for, or their sender is named | `TestABlockKeepsNoPaddingAlive`, `TestACommitteeKeepsNoPaddingAlive`, `TestBlocksThatWereNotAskedForAreRefusedAndTheirSenderNamed` |
| A few addresses with no token fill the room for questions, so that members can neither read nor learn the next committee | Calls without a token have a room of their own, and members send their token with `Committee` | `TestStrangersTakeNoPlacesFromMembers`, `TestACommitteeIsChargedItsSize` |
| A few members or addresses fill a gateway with calls that they never finish, and so keep out trades, reads, status or decrees | A caller that finds no room ends calls of the largest holder | `TestSixMembersCannotShutOutReads`, `TestMembersCannotKeepOutAnother`, `TestStrangersCannotKeepOutStatusOrDecrees`, `TestAnAbortedCallEndsHoweverItsClientStalls` |
| Members keep asking for pages of old blocks, so that settlement gets none | Every other free place goes to a holder of a grant if one waits, and the rest to the member who has waited longest | `TestGreedyMembersCannotStarveSettlementOfPages`, `TestAGrantHolderFetchesOldPagesAheadOfTheCrowd` |
| Fill a gateway's memory or open files with connections, refused HTTP/2 streams or unfinished TLS messages | Each is charged to its connection, and whoever holds most loses connections | `TestRefusedStreamsCountAgainstTheirConnections`, `TestWhoeverHoldsMostConnectionsGivesWay`, `TestBytesThatLeadToNoCallAreCharged` |
| One member keeps hundreds of calls for old blocks open, and slows everyone's trades | A gateway fetches 16 pages at a time, at most 11 of them for one member, and not on the links by which it follows the tip | `TestOneMemberHasFewFetchesWithTheDealers` |
| Dealers answer each read with 10 MiB of junk | A read stops at 16 MiB; answers count against their reader | `TestLiarsCannotFillAGatewayWithAnswers`, `TestAnswersCountAgainstTheirReader` |
| A gateway certifies batches that it has kept from a dealer, to fill the places where certificates await their manifests | Each gateway has 64 places of its own | `TestAGatewayCannotTakeAnothersPlacesForCertificates` |
| A gateway has batches acknowledged, and never has them ordered, to fill the dealers' disks | They wait outside the history, up to 1 GiB for each gateway, and go when their epoch ends | `TestABatchThatCanNeverBeOrderedLeavesTheDisk`, `TestOneGatewayTakesBoundedRoomWithinAnEpoch` |
| A gateway replays another's certificates, to fill that one's room | Only a batch's own gateway may certify it | `TestAGatewayCannotOfferAnothersCertificates` |
| Liars show a quorum of prepares to one honest dealer alone, or use up every timeout, or hold a seal back | Dealers report their locks to the next proposer, and no turn is waited for twice | `TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait`, the workload `lockers` |
| Liars abstain beside one slow honest dealer, and decide empty blocks so that no height lasts long | Each dealer counts the turns that time out, so timeouts grow across heights | `TestWaitsGrowUntilHonestTurnsSeal` |
| A gateway withholds a batch from chosen dealers, and liars stall the search for its manifest | A voter asks the proposer, and then the dealers in a random order | `TestWithheldManifestsDoNotHaltOrdering`, `TestALiarsBlockDoesNotStallItsCommit` |
| Liars stall the repair of a column, so that dealers of the next committee do not vote | The order is random, and the search widens until it has asked every node | `TestStalledRepairsDoNotKeepADealerFromVoting`, `TestARepairForWhichAVoteWaitsAsksEveryNode` |
| A gateway fills one block, so that no stream passes it through a distant gateway | A block lists at most 65,536 commitments, and a gateway fetches eight manifests at a time | `TestABlockListsBoundedCommitments`, `TestTheManifestsOfAFullBlockTakeFewRoundTrips` |
| A proposer replays certificates, so that every voter looks up their trades again | The index knows which trades a batch's first entry counted, and a block cannot repeat an entry | `TestReplayedCertificatesCostNoLookUps`, `TestABlockDoesNotRepeatAnEntry` |
| A gateway queues hundreds of batches ahead of the others' | A queue for each gateway | `TestAGatewaysBacklogDoesNotHoldUpAnother` |
| A 2 MiB proposal that cites a quorum of votes that does not exist holds a round for 5 s | Size earns time only during a check | `TestALockThatNobodyCanProveHoldsUpNoProposer` |
| Nodes post false notes early, which all fall due at one proposer | Four notes of a sender in a proposal | `TestNotesThatFallDueTogetherCostAProposerLittle` |
| Dealers have their votes of far rounds checked without end | Ten such messages a second from a seat | `TestALiarCannotHaveMuchCheckedOrSent` |
| A lying node or seed forwards its address to an honest dealer, so that callers displace their own links there | A dialler proves keys only to the ID that it meant | `TestLinksMeantForOthersDisplaceNoRealLink`, `TestLiarsThatForwardTheirAddressesDoNotStopSaving` |
| Hundreds of standbys fill a node's memory with calls that wait, unfinished requests and unread answers | Each is sure of a little, and the rest is a pool that dealers and gateways do not need | `TestOutsidersCallsDoNotAddUp`, `TestOnlyInsidersMaySendMuch`, `TestUnreadRefusalsAreCounted` |
| Standbys have a node or gateway call them, and never finish their replies | A reply's room is given up when its call ends | `TestAReplyHoldsNoRoomOnceItsCallHasEnded`, `TestUnfinishedRepliesDoNotAddUp` |
| Standbys begin a TLS handshake message of 256 KiB on each of their links | TLS may read only a record's worth without giving out a byte | `TestAnUnfinishedTLSMessageEndsItsLink`, `TestUnfinishedTLSMessagesDoNotAddUp` |
| One host with no key keeps dialling a node, so that dealers and auditors get no link | The address that holds most gives way, and the known addresses of nodes and gateways have room of their own. Several hosts still keep out auditors ([bug 69](bugs/69-one-host-crowds-links.md)) | `TestOneHostCannotKeepOutADealer`, `TestOneHostCannotKeepOutAnotherStranger`, `TestManyHostsCannotKeepOutADealer` |
| Lying dealers, winners or gateways fill all eight links of a key with large requests and calls that wait | Those are counted for each key and lane | `TestAKeyHasOneUnfinishedRequestInALane`, `TestTheOpenCallsOfAKeyDoNotAddUpOverItsLinks` |
| Standbys queue at a node's disk ahead of dealers, or have a slow gateway cut off | Turns and pools of their own | `TestStandbysThatFloodHoldUpOnlyTheirLike`, `TestLiarsCannotHaveASlowReaderCutOff` |
| Standbys and ex-dealers start a gateway in the past | A tip is recent only on 43 answers to a challenge, under the sitting dealers' voting keys | `TestLyingStandbysCannotStartAGatewayInThePast` |
| A gateway ends a stream early, or denies a saved trade | The client checks those answers to its own challenge | `TestAGatewayCannotOutrunTheClientsOwnWork`, `TestLookupBelievesOnlyAProvenAbsence` |
| A gateway and liars hide a grant, so that settlement skips a batch | Grants come from the registry of a proven tip | `TestAGatewayCannotMakeAStreamSkipAChosenBatch` |
| A gateway with a past committee's keys ends a stream or denies a trade | Only the latest committee that the client knows can attest | `TestAStreamRefusesFalseProofsOfItsEnd`, `TestLookupBelievesOnlyAProvenAbsence` |

## Remedies that are not built

## Limits of the design

Each has a known remedy that is not built.

- **Dealers who control access can also read.** A trade has one layer of encryption, and 22 dealers of one committee can
  remove it. A second layer, keyed to the two parties and to settlement, would leave even all 64 with ciphertext. Later
  grants would then need the holders of settlement's key.
- **Gateways learn who trades with whom** ([bug 92](bugs/92-gateways-learn-the-parties.md)). The author submits under
  its own key, and the counterparty reads under its own. A batch names its gateway, so whoever learns a member's gateway
  knows that the other gateways' batches seldom hold its trades. Hiding that takes anonymous tokens, and a relay run by
  someone else to hide addresses.
- **A revocation does not reach a dealer that is cut off** ([bug 93](bugs/93-cut-off-dealer-serves-revoked-grant.md)).
  Grants that ran out by each dealer's own clock unless renewed would bound that, and would stop settlement in a long
  partition.
- **Nothing resists a quantum computer.** Ciphertext is public and is kept for ever, and the logarithm of the vault key
  opens all of it. Save only what may be known by the time such a machine exists. The remedy is the second layer above,
  with a post-quantum key exchange in it.

## What answers leave open, and what liars can cost

- "43 dealers hold valid shares" means that 43 signed so. Only 22 need be honest
  ([bug 133](bugs/133-liars-sign-for-bad-shares.md)).
- It takes 43 dealers that vote to [prove](../docs/spec/attestation.md) that a trade is not saved, that a block is the
  last, or that no grant covers a trade. With fewer, a look-up ends as `unavailable`, a stranger's read as
  `unconfirmed`, and so do `settle` and `find` after their last trade. 21 liars and one dealer that is down are enough
  for that.
- If every gateway holds blocks back, a stream that follows takes the ledger for idle. It skips nothing.
- One lying gateway can turn `unconfirmed` into `unavailable` or `overloaded` at the deadline. It cannot keep a trade
  from being saved or read.
- One honest dealer that is cut off honours a revoked grant for as long as it is, for the trades that it has. With 21
  liars and a gateway that is enough ([bug 93](bugs/93-cut-off-dealer-serves-revoked-grant.md)). No time limit can stop
  that and still let 22 dealers serve readers ([why](reading.md#revocation)).
  `TestACutOffDealerHonoursARevokedGrantUntilItHears` pins it.
- Votes are not relayed. Beside 21 faulty dealers, ordering stops if every honest dealer lacks a link to some other.
- A block's time is its proposer's: at least that of the block before, and at most 10 s ahead, unless the liars and the
  dealers with fast clocks are more than half of the committee. After a quiet spell a liar can date it early.
- A gateway can save trades by keys that are not members'. Settlement
  [refuses them](../docs/spec/members.md#the-verdict), and those by retired keys. Gateways that all withhold a roster
  stop settlement, and cannot change a verdict. They also stop the trading by name of members who lack it.
- Delay can leave 21 honest winners with their shares in escrow. Meanwhile the vault rests on 22 honest dealers, with
  none to spare, and those winners cannot serve readers ([bug 91](bugs/91-a-dealer-that-missed-a-handover.md)).
- A trade that stands is its author's statement. The counterparty can find and read it, but has not agreed to it, unless
  it is a [deal](../docs/billing.md). The office reads every trade, and
  [is trusted for little else](../docs/billing.md#what-the-office-is-trusted-for).
- Dealers see which gateway relays a read, and for 10 s a member turns away from a gateway where a call failed, and to
  one that stood in. Liars who slow a bait can so mark its calls of that kind, for as long as they go on slowing them.
  How soon a member hedges depends on its last minute's calls too.
- The defences against computing faults cover a repeated computation. A fault inside one multiplication by a secret may
  still leak a bit of it.

## Cost and delay

- One winner that lies or is down puts off a [new version](../docs/spec/versions.md), at each handover, until it is
  replaced. Standbys that lack the version when it rises count among the 21 if they are drawn. The ledger cannot tell
  whether members have upgraded.
- A party may not remember liars, so they can cost each of its reads one or two more round trips
  ([measured](one-rule.md#a-reader-that-remembers-can-be-marked)), and
  [about 1 MB of padding](../docs/spec/reading.md#queries).
- A lying proposer can fill its blocks with certificates that are ordered already. Every node keeps them, and gateways
  and settlement fetch their manifests again. A lying gateway can also fill blocks with new batches of trades that are
  saved already, and every voter looks each of those up. Neither lists more than a full block of honest trades.
- A lying dealer that is told which trades are a member's, by their counterparty or by a lying gateway that they went to
  first, can refuse just those. About a dozen make an honest gateway suspect the member for a minute. It is never
  throttled for that, but while that gateway is overloaded it may have only one trade there at a time.
- A lying gateway can fill the ledger with junk as fast as the ledger goes, until the authority removes it.
- A node whose link carries less than 1.25 times the ledger's growth may not catch up, and a dealer in that state counts
  among the 21. Lying pool mates can slow the copying of columns ([limits](../internal/net/fetch/doc.go)).
- A gateway that forges column roots has a few seconds before dealers refuse it, in which each forged batch costs a
  third of the nodes 22 times the disk and traffic. The refusal is not on the ledger, so the gateway gets those seconds
  again if every node that holds a proof restarts, and a moment with each new committee, until the authority removes it.
- CPU and bandwidth are not bounded. A node can keep another busy with valid requests.
- What all standbys together make a node hold is bounded, but large: 536 liars took a dealer to 1.2 GiB, and its median
  trade from 0.1 to 0.5 s ([measured on one machine](standbys.md)). The kernel's socket buffers come on top. Under such
  a flood an honest standby waits seconds for history, and a slow one with over 512 KiB unread can lose its link.
- Dealers, winners and gateways are bounded only one by one. Each key can make a node hold 14 MiB of unfinished
  requests, which for 42 liars is 0.6 GiB by arithmetic, and 512 calls that wait in each lane. A gateway can also have
  64 MiB of open calls in each lane.
- A lying dealer that is first to pass on an honest node's note can delay it by up to 10 s in each phase of a handover.
- Liars who refuse a column just before they would be thought slow delay a new committee's first block, by under a
  second for every 16 batches that its dealers must rebuild.
- One trade with a future birth makes the duplicate check for all trades of that birth go to the index on disk.
- Whoever controls timing can make every draw lapse, and so keep one committee sitting. In a round of over 15 minutes,
  liars can add an epoch every 15 minutes.
- Only [holders of a grant](../docs/spec/gateway.md#between-members-and-a-gateway) have precedence at a gateway, and
  that assures them of one question of each kind with the dealers at a time. Beside k greedy members, any other stream
  gets one page of old blocks for each of theirs, and may be made to give way with a very large block. Strangers whose
  networks share one of 4,096 accounts, by a secret hash, are one holder.
- A call that has had to give way may keep its memory for another second, if it came by HTTP and its client has stopped
  reading.
- A lying gateway can make the controllers that keep to it wait half a second for every trade, and up to 5 s for one in
  a hundred. If it does more they leave it after three trades, or after a minute if they have just moved. Only trades
  count: it can delay every read by a second, or by 5 s for a controller that has several in flight. It can also make a
  reader hold 32 MiB for each read in flight.
- Liars and outages can empty a controller's [budget](../docs/spec/overload.md#the-client). A call then waits 4 s at
  each silent gateway, and about half a minute at each that falsely says `overloaded`.
- A page of blocks takes one of a gateway's 16,384 places for questions for each 64 KiB, and has at least one block.
  Lying members who each hold less than that block takes, and together fill the room, can have the call ended. For a
  block of 1 MiB that takes about 1,000 of them.
- A gateway does not ration the CPU that strangers cost it in handshakes and in false tokens, which is roughly a core
  for every 4 MB a second.
- Floods that fill a link are for the network in front of the gateways and nodes to stop. Far smaller floods of
  connections also keep callers away from a node ([bug 69](bugs/69-one-host-crowds-links.md)).
