# The keyed form of a trade, and how two forms live together

[sharing.md](../docs/spec/sharing.md) specifies the form. This entry says why its bytes are as they are, how the code carries two forms, and what the new one costs.

## The problem

Three changes each needed new bytes in a trade.

- **The ID had to come from the caller's key for the order.** While a file on the controller decided whether an order was new, four cures of the outbox each bred new ways to double a trade.
  An ID that can be derived can also be taken by whoever sees it first, such as a gateway, so dealers must check a proof of it.
- **A split had to name its roster.** Otherwise each save needed a proof of the tip first, and could still reach a key that was retired while it was in flight ([bug 560](bugs/560-a-save-outlasted-its-roster.md)).
- **Every reader had to be able to check the author's tag** ([bug 350](bugs/350-a-thief-spoils-the-authors-tag.md)), and a tag had to fit one trade only ([bug 423](bugs/423-find-lists-a-strangers-trade.md)).

A fourth change, an audit key without which even 22 dealers open nothing, is wanted later. Every change of form costs each member a step, and costs the code a form to read for ever.
So all four went into one form, with the identity as the audit key. The arithmetic came from two prototypes, each reviewed by a model and by nobody else.

## Options for the arithmetic

| Option | Verdict |
|---|---|
| T itself as the order's key, or a signature under K whose nonce is T or R | Not built. Each gives the r of a draft that lost the race for its ID to the winner's counterparty and a gateway. |
| A signature under K beside the share | Not built. It adds 64 bytes to a share beside K, and a second equation. |
| **The term e·K in the equation that dealers already check** | Chosen. It adds one point to the batched sum, and 32 bytes to a share. |
| r gives the trade's key, and an audit key guards only the vault | A prototype's grant holder read a trade by key shares with the audit key deleted. |
| **r is a hash of u, and u is wrapped three times** | Chosen. It also lets every reader check that the other two can open the trade. |

## Options for carrying two forms

| Option | Verdict |
|---|---|
| The form and the roster in `Scope` | Rejected on paper. Over twenty callers build a scope from an epoch's number alone, and a verifier does not keep every committee, so it cannot always know an epoch's version. The roster also differs between batches of one epoch. |
| A bit in the class | Rejected on paper. Commitments lie end to end, and are indexed by one size. It would also not carry the roster. |
| **The batch's header says both, and a `Commitment` in memory carries them** | Chosen. `ID`, `Digest` and `Admits` kept their signatures, and the store, the volumes and the fetcher needed a few lines. |

A keyed header begins with four bytes of ones, which no epoch's number does. So a header of the first form keeps its bytes, and so do manifests, deliveries and stored records.
The vectors of the first form did not change by a byte, and are still made afresh by every run.

The price is that `batch.Prepare` cannot know which form an epoch takes. The gateway, each dealer and `Compose` check that against the committee.

### The receipt keeps its layout

The plain way was a new format number, and a commitment of 117 bytes. But a build of version 2 decodes a whole receipt before it looks at the epoch.
It would then call an honest gateway's receipt `bad_receipt`, where it has promised `too_old`. So the serial travels as one more item of the path, with 16 bytes of padding. That is ugly, and costs 16 bytes of a receipt's several thousand.

### Sizes that two builds must agree on

The first commit raised every size to the keyed form's, on the guess that a larger bound is always safe. That was wrong in two places, and safe in a third only by its slack. All three were found by reading.

- A gateway leaves out a block's manifests if they exceed the client's limit, and the client refuses the block if by its own count they did not. A gateway that counted 117 bytes would have been a liar to an old client that counted 101.
- A node that pulls blocks tells whether a reply was full by weighing it as the server did.
- A dealer fills an answer up to a bound that the gateway enforces. That is the one with slack.

All three now go by the actual form.

## What it costs

These are trades of 2 KB at 64 seats, on one core of a shared EPYC with AVX-512, while other work kept the machine's load between 40 and 65. The two builds ran in turn, five times each.
Each figure is the median, with the range in brackets.

| Who | Work | First form, µs | Keyed form, µs |
|---|---|---|---|
| Author | Draft | 142 (138–162) | 168 (142–176) |
| Author | Split | 230 (217–252) | 334 (300–343) |
| Author | Open its own split before sending it | 170 (155–174) | 331 (261–338) |
| Gateway | `Prepare` | 31.8 (27.3–34.0) | 31.3 (29.0–35.9) |
| Gateway | `Build`, for each of 256 trades | 34.3 (28.8–36.5) | 39.2 (32.9–42.2) |
| Dealer | Its whole check, for each of 256 trades | 13.8 (12.6–14.1) | 16.7 (16.5–18.2) |
| Party | Read one trade by key shares | 722 (697–757) | 868 (835–1,115) |
| Party | Scan, for each of 256 trades | 14.6 (14.1–14.8) | 14.3 (13.5–14.6) |
| Settlement | Rebuild by key shares, for each trade of a batch | 86.7 (78.2–90.7) | 132.6 (120.5–139.1) |
| Settlement | The same by the vault | 164 (158–175) | 213 (207–227) |

The author's rows and the scan compare the two forms in this build. The others compare d4cfc1f8 with this build.

| Bytes for each trade | First form | Keyed form | Where the difference comes from |
|---|---|---|---|
| A split | 7,246 | 7,478 | The wraps and U 128, κ and the author's read key less r 16, rounding 32, K 32, the serial 16, the roster 8 |
| A share, without what the batch shares | 525 | 581 | K 32, the serial 16, the piece 8 |
| A share in a batch of 64, with everything | 691 | 748 | The same |
| A commitment and a piece, which a node keeps | 205 | 229 | The serial 16, the piece 8 |

By part:

- **The order key** is all of the dealers' and gateways' extra work: a point to decode and to add to the sum, and two hashes. At 20,000 trades a second that is 0.06 of a core for each dealer. A node no longer hashes R to get an ID.
- **The roster's number** costs 8 bytes in a split, 12 in a batch's header, and no work that could be measured.
- **The wraps and the author's tag** are nearly all of the readers' extra work: three multiplications of a variable point, and two of the generator beside that for K. The prototype's estimate for all of it was 25 µs on a quieter core, and it came to 46.
  At 20,000 a second, settlement by key shares needs 2.7 cores where it needed 1.7. Nothing was tuned. Both r and u multiply each read key, so a table for a busy member's key is the first thing to try.

A new controller now proves the tip before its first save, also of a trade by address, since a split must name a roster. That took its download from 55.9 KB to 64.3 KB, over the target of 64, and `TestNewcomersPayTheSameAtAnyAge` failed.
The proof carried its block's whole seal, which has 64 signatures in that test. It now carries a quorum's, as a receipt does, and the download is 63.0 KB.

### Clients under load cost a fifth more

`peak` ran with 4,000 real clients at 3,000 trades a second for 40 s, on an idle machine of 32 cores, in three alternating pairs.

| | d4cfc1f8 | Version 4 |
|---|---|---|
| Clients' CPU for each trade | 4,020 to 4,220 µs | 4,890 to 5,020 µs |
| The worst p99 | 1.1 to 1.2 s | 1.2 to 3.5 s, and 15 s once |
| Calls for each trade | Not counted | 1.65 to 1.72 |

**The calls are the lab's.** Its bare trades still call `Resolve` before each `Save`, as the manual of d4cfc1f8 said to. That is a proof of the tip, which a busy member's calls share. `Place` needs none, and `TestCallsOfASave` counts its one call.
So this run compares the two builds on the old path, and shows none of what version 4 saves. A workload of deals goes by `Place`. The bare path was left alone, because the scenes of overload use it, and dropping a call would lighten them.

**About 300 µs of the 800 are the form's arithmetic.** `Prepare` and one checked split of 2 KB at 64 seats ran in both builds in turn, three times each, at the lowest priority beside a full test run. The figures are CPU time.

| | d4cfc1f8, µs | Version 4, µs |
|---|---|---|
| One client | 521, 539, 567 | 676, 785, 825 |
| 200 clients in turn, each with its own tables | 587, 618, 641 | 900, 914, 937 |

By reading, a draft has two more multiplications of the generator, for K and the author's tag. A split has two more, for U and K again, and three of a variable point for the wraps. The check of the split before it is sent has three more of a variable point, and two of the generator.
That check is now 38% of the whole, the draft 20%, the seals 19% and the dealing 16%. The wrap for the identity costs nothing where the three share one pass of eight lanes.
The load's process also runs settlement, which costs 46 µs more for each trade. A client's first proof of the tip took 0.8 ms, and comes once, before the clock starts.

**The other 450 µs or so are not explained, and nor are the tails.** On the same path the lab charges about 4,100 µs for work of which this arithmetic is 600, so colder caches may scale the new part too. That is a guess. No profile of the load was taken, and that is the next step.
15 s is the time after which an attempt to save is given up, so that run probably had a call that one gateway never answered, and no token for another.

Nothing was changed. The check could take r·A, u·A and u·B from the split, but it is there to catch a machine that miscomputes them. A table for the member's own read key would spare two of the variable multiplications in that check, and was not tried.

## What was tried against it

- Eight forgeries of an ID or an R, each with all its hashes right, get no ack from any of 64 dealers (`TestNoGatewayTakesAnID`).
- An author that spoils any one byte of the ciphertext, the plaintext or the tags, or cheats in one of 22 other ways, is refused by all three readers on both roads, and as a disclosure (`TestNoCheatSplitsTheReaders`). The cheater's tools are written from the specification, and give our bytes when it does not cheat.
- A reader whose own wrap is spoilt climbs to whole columns before it blames the author, and the other two refuse at once (`TestASpoiltWrapIsMalformedForEveryReader`). So such a trade costs that reader a batch's columns, as junk did already.
- The old attack in which a thief picks T last, to pass the Schnorr equation without r, now fails the whole batch, because T goes into e.

One design was dropped on paper: a party tries all three wraps, and takes the one under which the ciphertext decrypts. AES-GCM does not commit to its key, so an author could make two wraps decrypt, and part the readers.
A party opens the wrap that its tag names, and u must give U.
