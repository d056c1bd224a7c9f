# A moving attacker in the lab

## The problem

The lab's secrecy check pooled 21 dealers of every epoch, and passed while an old copy of any node's key could open the vault. Its adversary only listened. An independent audit found the
hole with one that also speaks. [The ratchet](node-keys.md) closes it, and the lab needed an attacker that would notice if it opened again. [The guide](../docs/lab.md#a-moving-attacker) says what that attacker does.

## What was chosen

**The thief strikes before the draw.** The obvious thief waits to see who wins and then races the true node's offer. The audit's, on real processes, got 1, 1 and 0 of 2 shares that way until it paused the true nodes.
Ours takes over whole pools just before the draw is called. One node of each pool wins, so the thief is always first, and knows beforehand how many seats will count.

**It runs the node's own state machine on the copied files.** Only the first rekey is made by hand, because an old key file names a count that has passed, and a refusal for that would show nothing.
The thief signs the count that the ledger now expects. An invalid rekey is judged by the voters' own rule, posted to every dealer all the same, and looked for on the ledger at the end.

**The thief keeps its own count, and the judge counts again.** Seats from old copies are left out of the count, since the promise is that there are none. So one old copy that works gives 22 shares.
For each committee at the limit, one more dealer must open the vault, which shows that the thief's 21 are real.

**The fault calls its own draws.** With handovers at fixed times, a slow machine would draw before the resets, and the design leaks then, as it says.

**"The ratchet taken out" is one edit:** each rekey names the same key again. The alarm and the reset stay, so the run shows what the change of key alone is worth.

## Results

Both runs had 64 dealers among 128 nodes and 20 trades a second for 240 s, on 32 cores at a load average of 60 to 300 from other work. Their waits and pauses therefore mean nothing.
The lab was that of cd8dc09 for the first, and of d28dc9c for the second.

```
go build -o bin/ ./cmd/sealed-lab
bin/sealed-lab run --workload workloads/moving_attacker.json --dealers 64 --nodes 128
# Then the same, after replacing newKey(rand) by new(*f.Key) in File.Rekey, in internal/protocol/ratchet/file.go.
```

| | With the ratchet | Without |
|---|---|---|
| Rounds played, of 4 | 4 | 4 |
| Trades saved, of 4,794 | all | all |
| Copies of nodes | 796 | 982 |
| Rekeys from old copies: tried, and taken by the ledger | 460, **0** | 104, **50** |
| Nodes taken over, and reset after an alarm | 88, 88 | 138, 138 |
| Seats copied, and seats dealt to the thief | 354, 108 | 458, 225 |
| Committees with exactly 21 seats that count, where a 22nd dealer opens the vault | 22 of 22 | 27 of 30 |
| Trades opened | **0 of 568** | **704 of 704, with the vault key** |
| Slowest erasure of secrets after a closing block | 1.1 s | 0.8 s |

With 7 seats, `make test-planted` plays three rounds each way. Each took 45 s on that machine, with its build, and they run side by side.

## What went wrong, and what the runs showed

- **The first thief waited for every node to rekey before each draw, and at full size that took 90 s.** A routine rekey goes to one dealer for 15 s. At the 1.6 blocks a second that the crowded machine made, that dealer's turn comes
  once in 40 s, so most picks are wasted and the last of 64 standbys is very late. A round of 15 minutes has room for that. We stopped the run, and the thief now tries a copy only once that node has been heard, which is also what the promise says.
- **Resets that are made together cost four or five refreshes.** Each goes to one dealer, so 22 of them reached the ledger over 10 to 30 s. The first opens a refresh, in which the thief offers again for the nodes that are not yet reset.
  Its seats fell as 11, 8, 4, 1, 0 in the first round. It never gains one, so this costs only time.
- **In a first run without the ratchet, the thief stuck in its third round.** It already had the vault key, and opened 545 of 545 trades. It had taken over a sitting dealer with an old copy, which has no shares, and so its own state machine asked for a refresh.
  The true dealers' offers then crossed its other rekeys, which it repeated for ever. It now gives up a race that it has lost.

## The other checks

- **Erasure counts from the closing block,** which the vigil reads from the header in the log. Secrets get 5 s and key shares 15. Before, both had 15 s from the next committee's first block, and secrets that stayed for 8 s passed. That is now a planted bug.
- **A disk may lack an epoch's keys only if that same disk holds the closing block.** The old excuse, a later committee's block anywhere, would now blame a dealer that crashed between the two blocks, and excused one that had seen neither.
- **A late winner's secrets are mostly zeros,** which the search would find in every file. Its voting key is also a node key, so each secret now has two possible uses, and each use allows it in one kind of file.
- **Liars' lies about tips and denials had bad signatures,** and so tested only the check of signatures. Forgers and boasters now sign them truly. No load asks for a denial, and few for a tip, so the check after each run asks for both.
- **A boaster spends its rekeys on the same key.** With new keys, the honest code behind it would lose its links' standing and its vote, and the boaster would have nobody left to lie to.

With those liars, `handover` and `siege` passed on 128 nodes at `--scale 0.01 --safety-only`. A count of the requests that reached liars in a small run showed tips, denials and registries among them.
No workload reaches the lies about `Block`, because a node asks for a single block only to mend a damaged disk.
