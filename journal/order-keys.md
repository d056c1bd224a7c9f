# Order keys: the ledger judges every retry

Every verdict here is model-labelled. [The specification](../docs/spec/order-keys.md) gives the rule as it is. This entry says how it came to be.

## The problem

A controller that gets no answer must send its order again. That must never make a second trade, and a new order must never be taken for a repeat.
Until version 4, a folder on the controller decided which of the two an order was. Testers kept finding ways in which that folder was wrong: it was restored from an image, copied, pruned, moved or lost.
At d4cfc1f8 the open ones were bugs [316](bugs/316-a-disk-image-doubles-a-debt.md), 550, 551, 559, 660, 661, 663 and 665, and several pairs of their tests had the same files and calls, and wanted opposite answers. No outbox could pass both.
A profile that was only copied from the factory [never traded at all](bugs/750-a-factory-profile-never-traded.md).

A second mechanism had the same history. To keep a trade from a retired key, the SDK proved the tip before each save. That cost a round trip and 7 KB, and still left bugs [317](bugs/317-save-encrypts-to-a-retired-key.md), [318](bugs/318-a-retired-author-gets-no-verdict.md) and [560](bugs/560-a-save-outlasted-its-roster.md), because a key can be retired between the proof and the block.

## The four earlier cures

| Cure | What it mended | What it bred |
|---|---|---|
| [A mark in each trade, and a search after a restoration](restored-outboxes.md) | A folder that knew it was a copy | A disk image does not know. A search at every start doubled trades when its budget ended, and stalled members when it did not. |
| [One judge of a reference's fate](fate-of-a-reference.md) | Refusals that were believed, though the trade was saved | Its "unsent" was still the folder's word. |
| [An ID derived from the whole order](derived-ids.md) | The exact retry, from any copy | Another body, address, spelling or salt was another ID. Such IDs had no time, so a dealer's check rose from 0.5 to 12.7 µs at 10 million IDs, and on with history. |
| [Lineages](two-outboxes.md), and salts to free a reference | A second outbox that swallowed an equal order | Each guess about whose trade it was either doubled or swallowed in some other history. |

Together they were about 3,100 lines. The common cause is that two histories can leave a controller with the same files, so the files cannot decide.

## The designs

Two studies by models came before the code, and a second model attacked each. Their figures are marked † here, and were not measured again.

| Design | Verdict |
|---|---|
| **A one-time public key from the card's seed and the caller's key, with a proof that dealers check** | Chosen. The proof costs a dealer 1.7 µs and 48 bytes for a share †. A dated key's check took 0.06 µs beside five years of tables, where a key with no time took 23 µs at 100 million IDs †. |
| A secret that outlasts the replacement of a key | Its thief fills guessable keys for ever. 1,791 seeds of 2,000 refused a new order †. |
| The same IDs with no proof | A gateway takes the ID for a trade of its own. All 2,000 seeds failed †. |
| A window, after which a key is forgotten | A late retry doubles in silence, in 1,288 seeds of 2,000 †. |
| The body in the ID, as before, with dated keys | It needs no new version, and another body still doubles, in 965 †. |
| Numbered slots | A number is not an order, so a restored member must read its lost trades, and must trade one at a time. Not built. |
| Readers drop repeats | A receipt would no longer mean that a trade binds. Not built. |

The first design had eight attempts for each key, a special body for withdrawals, times read from UUIDv7, and an interim mode with eight rules for the upgrade. Its attack removed all four.
Only a trade that is saved after its own card's retirement must be passed over, so one slot is enough. One hash in 65 that is formatted as a UUID reads as a date centuries ahead †. The interim mode doubled in 49 seeds of 4,000, once the model had an earlier build in it †.

For the save, the first idea was to go by whatever roster is at hand, and let the split name its number. But the authority also signs rosters that are never ordered, so two can have one number. The rule therefore goes by a verified header. A lease on the last proof was dropped, since it trusts clocks.

## Each part of the rule is needed

Each row changes one part. The models, in Python and with ideal cryptography, were run again with 2,000 seeds for each row, and the rule itself had no fault in either. They are not kept, since the last column replaces them.
That column is `go test ./internal/lab/planted -run PlantedOrderBugs -order-bugs`, which lays the bug over the real SDK. It counts the seeds that had run when one failed. Four run at once, so 4 is the least, and the count varies from run to run.

| Variant | Seeds of 2,000 that fail in the model | Seeds until the real test fails |
|---|---|---|
| A trade after its card's retirement ends the key | 93 double | 10 |
| Retired cards are not asked | 1,794 double | 4 |
| They are asked without the margin of 10 minutes | 317 double | 4 |
| A key may be dated far ahead of the header | 512 double, and 232 in the model of the save | 4 |
| Only a withdrawal may | 1 doubles | 5 |
| The slot is looked up before `too_early` | 3 give two answers | 4 |
| A card is used before it is in force | 70 double | 6 |
| A lost card counts as empty | 217 double | 5 |
| Later cards are asked after a lost one | 24 double | 4 |
| A later time is taken for a retirement | 240 refuse a new order | 4 |
| There is no `first_card` | 791 refuse a new order | 4 |
| It may name a card to come | 78 double | 77 |
| It also applies to dated keys | 397 double | 23 |
| `unknown_member` is final | 115 double | 4 |
| A written-off trade ends its key | 997 double | 4 |
| It gives no answer | 1,233 have no way forward | 4 |
| A profile with no list goes on | 543 double | 5 |
| It does so for keys dated after the switch | 23 double | 11 |
| The list is not read for those keys | 305 double | 14 |
| The list may be made before the switch | 504 double | 5 |
| It is made from slips alone | 156 double | 7 |
| It leaves out trades that bind nobody | 6 double | 8 |
| The roster at hand serves, though no header names it | 1,282 let a wrong key read | 40 |
| The ledger counts a split of an earlier roster | 1,002 let a wrong key read | 9 |

Two more variants of the model are limits that stay, and no bugs to plant. Losing `first_card` after a theft doubled in 1 seed, and losing a card after an earlier build took a key that was dated ahead in 2. The random test avoids both.

`TestAKeyHasOneTrade` plays 30 scenes for each of 12 seeds, at about half a second of CPU for each seed. With `-order-lives 1500` it made 97,000 calls, and held their answers against 52,820 trades with no fault, twice, and both runs gave the same counts.
A scene sends an order, lets up to three things happen to it, and sends it again. That is why it finds in a few seeds what the model's uniform steps found in one of 2,000.
It has one gateway and four dealers in memory, and no slips. Its calls interleave only between a call's look-ups and the arrival of its split.

## What changed in the building

- **A refusal looks the slot up first, and proves the tip afterwards.** The design proved first. In the new order, an absence followed by a tip with the same roster also shows that no later card has saved the order. That makes `expired_offer` true for a copy whose card is being retired.
- **A repeat still gets its receipt without a quorum,** if the process is new. The design accepted that as lost. But the trade's own header is a sealed one, and the rule needs no fresh header.
- **`NewKey` dates a key ahead after a lost card.** By the design alone, a member that had just replaced a lost key could not trade for ten minutes. A key that is ten minutes ahead is ripe at once, and skips that card. Nodes can see that birth, so it marks that member's first orders.
- **Whether a name is from before version 4 costs nothing** on a ledger that was founded in it, or for a member that has its list. Any other member searches the headers once, and keeps the result in its profile.
- **The search for a retirement stops early,** at any block which shows that the card can be skipped. The design always found the exact time. That gives the same cards, but a restored profile could then save nothing while the archive of an old block was down.
- **`Order.Check`** was added for an offer's deadline. `Body` must give the same bytes for a trade that is already saved, so it cannot look at the clock.
- **A split for a retired key names the last roster in which that key held.** `Splitter.Split` returns no error, and this way the ledger refuses the split, whoever sends it.
- **A draft with no key may still name an address that is on no roster,** as before. The design allowed that only for a withdrawal. Such a trade binds nobody, and `Submit` says so.
- **The first proof of a process counts as an attempt to save,** so that the split avoids a gateway that was silent. [That had been measured before](bugs/317-save-encrypts-to-a-retired-key.md).

`TestCallsOfASave` counts the calls. A running member's order is one `Submit`, where it was a `Tip` and a `Submit`. No wait or load was measured for this entry.

## What `Find` lists

In version 4 every reader checks both tags, so a trade that binds cannot be hidden from a party ([350](bugs/350-a-thief-spoils-the-authors-tag.md)). The price is that anyone can make the author's tag for another member's read key. Only a read shows who the parties are, and the manual promises that `find` hides what it found.

| Option | Verdict |
|---|---|
| Read every match | It shows gateways and dealers all of the member's trades. That breaks a promise, to remove a nuisance. |
| Read only the matches of the author's tag | One gateway saw each of those when it was saved, but another would see them all. Anyone could always plant the counterparty's tag, so the list would still need judging. |
| **List the tags and name no party; offer `FindVerified` for those who want the verdict** | Chosen. `Binds` now always goes by the trade as it is read. |

## Wrong guesses

- The first build asked the list of old references for the key, and after the tip asked again whether there was a list. One that was written in between let an old reference through as new. Another model found that by reading. The random test could not, since its upgrade never runs inside a call.
- A `Body` that varies seemed to be the caller's own affair. But its trade was saved, and then compared with a second result, so the caller was told `replayed` of its own order. An old test caught that. Such a body is now refused before anything is sent.
- `NewKey` first looked only at a lost card's own time of retirement. Behind a later card that is never learned, so every key was dated ahead for ever, and each save took a proof of the tip. Reading the code again found that.
- The random test at first missed one planted bug in 600 seeds: a copy with no list that goes on with a key dated after the switch. It needs that copy to come an hour late, which the last phase now does for every old key.
- At first a fifth of all replaced cards were lost, and a third of all calls ended early as `lost_key`. Now only every third seed loses cards.
- The test's gateway refused held splits of an old roster itself, so the ledger's own check would never have been tried. It now deals them as a liar would.
