# The deposit, salvage, and a ledger that follows another

[spec/deposit.md](../docs/spec/deposit.md) specifies the deposit, [the threat model](../docs/threat-model.md#the-deposit) gives its price, and [salvage.md](../docs/salvage.md) has the steps.
This entry says why they are built so. The arguments are a model's, and no person has reviewed them.

## The problem

The ciphertext of every trade is on 600 nodes and in archives, but the vault key was only on 64 running machines with one program, and nobody may back a share up.
So one common cause could make all history unreadable. [Bug 705](bugs/705-an-upgrade-step-shredded-the-vault-key.md) was such a cause: a step of the changelog destroyed the key. A lost key cannot be deposited afterwards.

A copy of the vault key is safe only since [the audit key](audit-key.md), because that copy alone no longer opens a trade. So dealers deposit only when an audit key comes into force.

## To whom the key is dealt

The first three rows were settled in a design study and its review, which had prototypes.

| Option | Verdict |
|---|---|
| Trustees, named on a command line that reads a dealer's secrets | Rejected. Nobody signs that list, so one false page of instructions, followed on 22 dealers, gives the key away. It also reads a live share outside the node. |
| Each dealer seals its own share to its operator | Rejected. That copy adds up with the epoch's 21 bad dealers, so one stolen operator's key would do. |
| **Each dealer re-shares to the operators' keys of its committee's seats** | Chosen. It has no input that could be forged, and that group could collude before. Any 43 dealings have 22 honest ones, so no round of complaints is needed. |
| The same with the chain key, and a restart of the old ledger | Rejected. In the prototype, two retired keys of the authority and a deposited chain key forked a healthy ledger. |
| Parts that are sealed to the audit key, so that they can be mailed | Not built. A lost audit key would then cost the trades of all other keys too. A part is a secret file. |

## Who gathers it

The design had each dealer keep only its own dealing, until somebody ran `sealed deposit`.

| Option | Verdict |
|---|---|
| Only the command gathers | Rejected on paper. The dealings lie on exactly the disks whose loss they guard against, until a person acts. And no metric could say whether anybody had, so the alert would have nothing to go by. |
| Dealings are notes on the ledger | Rejected on paper. That changes what every node must agree on, and a dropped volume would be the only copy. |
| **Every node gathers and keeps the whole** | Chosen. It takes one public method and no block. Whoever has 22 pools' folders has the deposit too, and each node has a gauge. |

A dealing takes no randomness: its polynomial is a hash of the share. So a dealer that restarts makes the same one, nothing must reach the disk before it is served, and two copies of a deposit agree wherever they overlap.

A node first read its file by the checksum, like any other. Adding it to the test that flips a bit in every file of every node raised the question of what that meant: once the epoch was over, one bad bit
on each node would have cost them all the deposit. A node now keeps the dealings that still prove themselves, and gathers the rest.

The ledger cannot see that an operator has lost its key. It sees only whether that key still stands beside some node, and "usable" goes by that. `open-deposit --check` is the operator's own test, and writes no secret.

## Salvage

The prototype skipped what did not open, and believed the longest history. Both would have given a short bill with exit code 0. What replaced them:

- **Every copy of every block is looked at,** so a fork is an error and not a choice.
- **A folder that shows any sign of a later block makes the end a gap.** A lying folder can so turn a whole run into a failure, and `--to` overrides that. The other way round, damage would pass for the end.
- **Archives are read with no catalogue.** Every node's may be lost, and operators may cut volumes differently. Blocks prove themselves by their seals, so each file stands for itself.
  The price is that buckets must be copied to a folder first, since the interface of an archive lists no names.
- **Stores are opened on the overlay that a node uses on a full disk,** so recovery from the crash changes no file. An index that must be rebuilt is then in memory, up to 4 GiB for each folder.
- **Write-offs come after the trades that they excuse.** So the first trade that cannot be opened causes a second pass over the blocks, and a sound history pays nothing.
- **The office's own code makes the statement.** `--books` feeds a new database, so there is no second rule for billing. At first it could also add to the old office's database. That was dropped,
  because a run that failed at a gap left books that looked whole. The file now gets its name only after success.

## No order on both ledgers

An order's ID names its ledger, so a queue that is flushed to a new one would double whatever the old one saved and never answered.

| Option | Verdict |
|---|---|
| The profile notices that its genesis has changed | Rejected on paper. A restored profile, or a member with no folder, would not notice. |
| The new roster gives each member a retired card that nobody holds | Rejected on paper, though it needs no change to either SDK. It doubles the roster. And a profile with `first_card` set skips earlier cards for keys with no time, so it would double those orders. |
| **Genesis names the old ledger, its last roster and its end** | Chosen. Every SDK knows from the one file that it must replace anyway. The authority's holders need no trust in whoever hands them the old roster. |

A key with no time could be from either ledger. A setting such as `first_card` would have been the owner's word, in two SDKs, a command and every copy of a profile.
Instead such a key must contain the start of the new ledger's ID, which nobody knew before. That needs no state, and the keys of acceptances and voids work at once. The price is that a program with UUIDs for keys must be changed.

The end is the moment at which the terms are assembled, and never earlier, since no disk proves when a ledger stopped. So orders that were queued during the outage are refused too, though none can have been saved.

## What it costs

These are for 64 seats, on a Xeon of 2.8 GHz that other work kept at a load of 85 to 200 on 32 cores. Each is one run of `go test -bench`, so take them as upper bounds.

| Who | Work | Cost |
|---|---|---|
| A controller | A trade | Nothing. On a ledger with a predecessor, one comparison of times and one search of its key. |
| Settlement, gateways | A trade | Nothing |
| A dealer | Its dealing, computed twice, once for each audit key and at each start within that epoch | 19 ms, and 2,860 bytes |
| Every node | Checking 43 dealings, once for each audit key and at each start | 14 ms |
| Every node | The file, with its committee | 139 KB |
| An operator | Opening its part, for one seat | 9 ms |
| Salvage | Recovering the key from 22 parts | 60 ms |
| Salvage | A tiny trade, from 22 folders, on one core | 84 µs |

Salvage was no faster on three cores (91 µs) in that run of 5,000 trades. It has not been measured on a long history, or with bodies of 2 KB.
[The audit key's entry](audit-key.md#what-it-costs) has the cost of the other half: 2% of a controller's arithmetic, and 12% of settlement's.

## The drill

`make drill` takes about 20 s at 7 seats. With `SEATS=64` it passed in its one run, with 21 liars and 22 pools, and took 233 s on three cores. At 7 seats two liars each spoil one surviving operator's sub-share, and only three honest dealers run while the deposit is made, so it must include both lies. The drill checks that it met them.
It hands over twice, once to a second audit key. It then destroys every process, every node's secrets, the office, and all but three pools' histories and archives.
Salvage must print the very bytes that `settle` printed, and the books must give the office's statement. It must open nothing with one seat or one pool fewer.
The new ledger is founded by the commands of the operators' guide.

## What is left

- Operators' keys cannot be rotated within a deposit, and nothing can show that an old one was destroyed.
- A deposit needs 43 dealers of one epoch to have had their shares. If it misses that, only a decree brings another, and a ledger has 32 of those.
- A gap in the blocks ends salvage, even if later blocks survive. Their committee could be proven by the chain key.
- The new ledger cannot cancel, void or adjust an old deal, and no command adds the two statements.
