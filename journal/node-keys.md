# Node keys: making an old copy worthless

## The problem

An independent audit of 55a26c1 showed that the re-sharing was not proactive. Every note was signed by an identity key that never changed, and that the guide told operators to back up.
Whoever had once copied it could offer keys in the node's name at any later draw, and was dealt its vault share. With 21 liars, one such copy forged the 43rd accept, after which no trade
could ever be read again. An ex-dealer that was kept from the next committee's blocks never erased.

## The design, and what was taken from the reviews

The rules of [the specification](../docs/spec/keys.md) are those of an independent design study, with the amendments of a second reader who attacked it. The study's figures, not ours:
it weighed four designs (a ratchet with an alarm and a reset, at 7 rules; keys that wait a round, 9; disputes and holds, 13; an online signer at each operator), and its symbolic
model of the first had no breach in 1,000,000 runs. We built the first, and added no dispute, hold or clock. What follows is what the study left open, and what we chose.

### Proofs inside the link, and not a certificate for each key

The study has a link's standing follow its key, and its attacker priced the obvious way: one TLS certificate for each key, and so new links at every rekey, at 0.8 s of CPU for each dealer.
That way also leaves a gap. A node erases its old key when it sees the block, and a peer that is one block behind would take it for a stranger, of whom it keeps 32.

We did not build that. Each end signs the TLS channel binding with the keys that it holds, and sends a new introduction when they change. A rekey then costs one signature and one check on each
open link, and no handshake. The peer remembers the keys that it has verified, so there is no gap. A proof is checked only when the ledger lists its key, and a false one closes the link, so a stranger
gets one check for each handshake and needs no limiter. Nodes also stopped asking for client certificates, which removes the parsing that let a stranger exhaust their memory.
The price is half a round trip more for each new link, and that a link outlives a rekey, which the specification lists as a limit.

**A wrong guess.** The first version demanded the seat's voting key of every dealer that was called, except for four kinds of fetch that were listed by name. A gateway that restarted then asked the founders for the tip
under founding keys that no longer existed, and never became ready. The lab's run with a loss of power found it. The rule is now the reverse: no public method demands a key, and the one claim that must count, a height in a catch-up, has a call of its own.

### A routine rekey goes to one dealer

Every note used to go to all 64 dealers. For 536 standbys that is 34,000 handshakes in the second after a handover. A routine rekey has a whole round to be ordered, so it goes to one dealer, and
to another every 15 s. That also spreads the 600 rekeys over 64 proposers' blocks. The dealer is drawn at random, or 21 liars in a row would hold the same nodes' rekeys back in every round. Winners still send to all, since the handover waits for them.

**A wrong guess.** The node first left one dealer when it picked the next, because 64 turns take 13 s on an idle ledger. Under load they take 17 to 40 s, so a node could miss turn after turn.
The last rekeys took 35 s with 600 nodes at the peak, and 90 s on a starved machine. In [the check on VMs](vm-check.md), whose draws are seconds apart, ten nodes were overdue at the end.
A node now goes on sending to its last four picks, so an honest first pick proposes the rekey within one round of turns.

### The note says how many draws its author had seen

If the ledger recorded only when it took a rekey, one that was made before a copy and ordered after the draw would count as that round's, although the copy holds its next key. With the author's own count in the note,
"has rekeyed since the draw" means what the promise needs. It also shows that an ex-dealer has seen the closing block, and so has erased.

### Two nodes may share a key

Refusing a next key that another node has looked tidier. But a thief who copies a key file in mid-rekey could then give the pending key to a node of his own first. The true node's rekey would be refused for ever with no alarm,
and the copy would stay good. Only liars and exposed nodes can share a key, and the engine already tolerates that, so the ledger allows it.

### The key file holds two copies, in one file

An epoch's secrets have a twin file. A twin of the key file would have to be moved, guarded and kept out of backups with it, and would silently undo an operator's deliberate replacement. So both copies share one file.

### A reset through a gateway needs no limiter

Decrees have one, because each replay goes to 64 dealers. A reset goes to one dealer at random, and the node repeats it every second, so a replay costs the dealers no more than it costs its sender.

## What it changed elsewhere

- A node can no longer come back in another pool, so the test of that went, and `TestAnIDIsNeverListedAgain` took its place.
- A dealer that has lost its keys no longer counts towards another node's catch-up. With more than f of those nobody could vote in any case.
- Secrets leave the disk at the closing block, and not at the next committee's first. `TestOldSecretsAreDestroyed` and `TestNoClockOrRestartDelaysAnErasure` demand the earlier time.

## Formats that were fixed at the same time

Short proofs of a committee, eras and upgrades each need a format, and the study gave them: a committee's hash is that of a summary of 148 bytes, a committee lists its keys, and it and each offer state a version.
Only the formats are built. The code holds one vault key and one chain key, and refuses any other list, since a general list with one possible length would be code that no test could reach. The summary's last field is the hash of
the whole committee, and not of "all else" as in the study, so that a verifier can hash the bytes as they came.

`sealed status` takes the list of overdue nodes from 22 dealers' word. Putting the table of keys into the header's digest would prove it, but would change that digest with every rekey, and have every follower fetch the registry again.

## Attacked independently on clusters

A model that had not written the ratchet ran it on whole clusters (`internal/lab/theft`, and `keys_test.go` in `internal/node`), and read the links and the keeper as an attacker.

**What broke.**

- **A winner that had lost its sitting seat's key was not heard.** A sitting dealer's standing came only from that key, and accepts needed standing. With four seats, one wiped dealer that was drawn again and one liar
  among the winners made the draw lapse, although the wiped one does not count in the next committee. Taking the accept under the node key was not enough: a thief with the lost voting key then filled that ID's room with early notes.
  So a verified accept or complaint takes the room of the key that signed it.
- **A reset waited for its node to catch up.** A node with no key is a stranger, and strangers share 32 links, so the attack on strangers' notes had only moved to their fetches. A reset needs no state, and now goes at once.
- **A crash after a reset was taken up left the file for good.** It kept a key, and the next `sealed operator reset` refused to overwrite it. The node now erases a spent reset when it starts.
- **Strangers could queue work at a gateway.** Each reset hashed all the pools under one lock, and while no dealer served the registry each waited its turn for a fetch of 5 s, also after its caller had hung up. Callers now share one fetch.

**What held.** Power cuts at each of the 40 writes of a round's two rekeys, on one node and on all, raised no alarm. Proofs could not be replayed, relayed or reflected, and no introduction was lost in a handshake.
Floods under retired keys and by 300 strangers displaced no link that had standing. Each test was seen to fail with a bug planted in what it covers: a key that never changes, no alarm, no reset, a note sent before the key file is saved,
an erasure before the closing block is durable, a late winner's key not saved, columns or blocks only under a known key, heights that count under any key, standing by the ID, and one room for all links.

**Reasoned, and not measured.** A node that starts a round behind takes most callers for strangers. If it has been drawn meanwhile, 63 dealers share its 32 places, and evict each other until it has caught up. It fetches on links of its own,
so this should cost handshakes, and up to a second of its votes.

**Two rare failures of older tests** came from the rekeys after the founding, which the tests did not wait for. One copied a standby's key just before it was replaced. The other forbade all fetches of blocks while a dealer could still be a block of rekeys behind.
We found both causes by reading, and [a second reader reproduced both](checking.md#tests-that-their-attackers-changed). Those tests now begin on a quiet ledger.

## Attacked independently in simulation

A model that had not written the ratchet attacked the real `Participant` and `State` in the handover's seeded simulator. `TestHeists` gives a thief the real cryptography and nothing else. It copies files and memory,
prefers nodes in mid-rekey or cut off, offers and rekeys in their names, steals operators' keys and replays old notes, while machines crash between writes, are wiped and are restored. A referee keeps the counting rule
from events alone. After every step it checks that the thief has no key of a seat that does not count, that those seats can vote and hold the vault key, and that alarms and impersonations match. At the end the thief tries
all that it has against every re-sharing on the ledger, and every node must recover. A run in which more than f come to count ends there.
Of the 1,924 runs of `make test-seeds` on 32 cores (at 4 and 7 seats, and four at 64), 1,767 lasted to the end, with 17,345 handovers, 56,758 copies and no breach. Exactly f counted in 10,723 committees. That takes 11 minutes of CPU.
An earlier run failed at 13 seeds, all through two errors of the referee, and the seeds stayed. It had not marked standbys as exposed by the thief's first backups, and it took a node's own reset for a forgery once a restored file had brought it back.
The simulator has no consensus, links or `replace-node`, and the thief starts after the founding.

**What held.** We found no way inside the counting rule to learn or lose the vault key, to raise a false alarm, or to delay a handover by rekeys.

**What broke.**

- **A refused offer stopped the ratchet.** A liar offered keys that it had copied from a winner, whose own offer was then a duplicate. The winner repeated it in a new rekey until its allowance was gone. It could not rekey after
  that draw, so a copy outlived the promise by a round, with no alarm. We found this by counting an honest node's rekeys. A larger allowance would not help, and dropping the check for duplicates would let liars share a seat's keys.
  A winner now offers once. The same count showed that an honest node can need all four rekeys, where a comment said three.
- **Resets crowded out a voting key.** A node shows its three newest seat keys on its links, and made another after each reset. After two resets in one attempt a dealer that did not count had no standing. We found this by reading,
  and the storm found it too, in 1 run of 4,509. Keys from before a reset are now destroyed.
- **The check that the key file lies outside the data folder compared text,** and missed four of the five ways in which we wrote the paths.

**What the documents had wrong.** A copy of an unused reset never expires, so a forgotten `key.reset` is a standing risk. Ending that needs a clock, or a node that uses up needless resets, which the design's attacker had ruled out.
An ex-dealer that is cut off is not overdue if the thief rekeys for it. A late winner's key file counts as its disk. Liars can add 16 KB each to a round, and not 220 bytes. All four are now stated.

### The model's flaws, planted in the real code

`make test-keys-planted` takes out one rule at a time, and demands that named tests fail. It has 39 flaws, and all are caught. These are the 19 of the design study's model. The last column counts the failures among the 90 default runs of `TestHeists`, measured before the referee's two corrections.

| The model's flaw | Caught by | Heists |
|---|---|---|
| No ratchet | `TestOldCopiesWinNoShares`: the thief has the vault key, at 64 seats | 90 |
| A late offer is refused with its rekey | `TestLateWinnersAndSilentLiars` | 20 |
| No count | `TestRefusals`, by the code alone: the signature of the current key still stops the replay | |
| No cap | `TestAllowances`, `TestAFloodOfRekeysIsBoundedAndDelaysNothing` | 29 |
| Only winners rekey | `TestOldCopiesWinNoShares`: the thief has the vault key | 90 |
| Sent before it is saved | `TestStorms` in the participant, and `TestARekeyIsDurableBeforeItIsSent` in the keeper | 90 |
| The key file is in the data folder | `TestTheKeyFileLiesOutsideTheDataFolder`. The pure code has no counterpart, so it is planted in the config's check | |
| No alarm | `TestVerdicts` | 85 |
| Only the next key is compared | `TestAThiefCannotHideBehindThePendingKey` | 30 |
| Alarm when behind | `TestANodeReturnsByItselfAfterManyRounds` | 85 |
| No reset | `TestAResetEvictsAThiefWhoRekeysAsFastAsItCan` | 72 |
| A reset bears the next count | The same. A count of 0 is what marks a reset here, so the planted form demands the next generation | 71 |
| A reset replays | `TestRefusals`, `TestAnUnusedResetLastsUntilALaterOne` | 58 |
| The first key signs for a seat | `TestACopiedNodeKeyForgesNoAccept`: 21 dealers have shares, at 64 seats | 85 |
| A late winner votes with its first key | `TestLateWinnersAndSilentLiars` | 29 |
| A late winner has no vote | The same | 29 |
| A rekey destroys a late winner's vote | The same | 28 |
| Late erasure | `TestCutOffExDealersHoldNothingOrAreOverdue`: 54 shares from 54 ex-dealers, at 64 seats | 12 |
| Retired keys give a link standing | It belongs to links, and is not in this list. `TestRetiredKeysFloodLinksToNoEffect` covers it | |

The first run of that target failed in four places, each a test that was too weak. The storm missed a ratchet that stood still for one round, and its thief lacked the nodes' first keys. The test of late winners looked before they had rekeyed.
And `TestStorms` had stopped noticing an offer whose keys were not saved, when offers moved into rekeys. `FuzzNote` had likewise stopped reaching the checks of an offer, because it did not sign rekeys.

## What rekeys add to the ledger

- Each round adds about 220 bytes to the ledger for each node, and each snapshot holds about 155 bytes for every node
  that was ever listed. A liar that uses its whole allowance, with its own operator's key, adds 24 notes or 16 KB in a
  round, and as much for each renewal in which it sits. None of that stays in a snapshot.
