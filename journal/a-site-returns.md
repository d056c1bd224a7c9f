# A site returns

## The problem

On [the grid](whole-deals-on-the-grid.md#a-lost-site), `site_outage` cut off 16 pools and 5 gateways from second 20 to second 55. The ledger saved 18,900 of 20,000 deals a second while they were away, and 13,500 after they had returned.
This entry reads that **one run**: the report, the metrics of four pools and three gateways, and CPU profiles of seconds 45 to 65. Only one of those pools had been cut off. Nodes' metrics are totals from the end of the run, so they do not say when a byte was sent.

**In short, the returned pools fetched over 30 times what they had missed, their dealers did not get back to work, and the others had to pay for both.** That is [bug 1320](bugs/1320-a-returning-site-slows-saving.md), which is fixed in part. [Three of the design's five steps are built](#what-was-built).

## Where the time went

These are the means for a batch at one gateway that was never cut off. A second such gateway agrees, except that its building rose to 10 s.

| Seconds | Saved a second, by all | Building, s | Signatures, s | Acks, s | Block, s |
|---|---|---|---|---|---|
| 8 to 20 | As offered | 0.01 | 0.09 | 0.24 | 0.22 |
| The cut | 18,900 | 0.35 | 0.40 | 1.23 | 0.87 |
| 56 to 62 | 16,400 | 0.03 | 0.39 | 1.03 | 0.99 |
| 62 to 72 | 13,300 | 1.02 | 0.75 | 2.18 | 1.23 |
| 72 to 82 | 12,500, up to second 90 | 2.62 | 0.97 | 2.79 | 2.63 |

The first six seconds of the return cost little. Up to second 65, a returned standby's profile shows blocks and manifests, and hardly any columns. The stages doubled at about the time when columns must have begun.

### 1. A pool rebuilt its columns from 22 others

| For the returned pool | Came from outside the pool | One copy, about | Times |
|---|---|---|---|
| Columns | 6.8 GB | 0.2 GB | Over 30 |
| Manifests | 1.3 GB | 0.18 GB | 7 |

Its nine standbys made 4,781 rebuilds, of 22 columns of 65 KB each, and each closed about 2,650 gaps. So a column was rebuilt 1.8 times, probably because a mate's rebuild is waited for only 4 s. Their dealer made none, and all ten still lacked columns at the end.
The rebuilds were needless. Every dealer that acknowledged a batch had paid for spares that give the absent seat's column, but it answers from those only to a sitting dealer, or to a standby that is following the tip.
Each standby also fetched its own manifests from the dealers, since the chain within a pool is used only at the tip.

For 16 pools that is 109 GB of columns and 21 GB of manifests, or 2.3 and 0.44 GB from each of the other 48 dealers. The three that we looked at sent 1.4 to 2.4 GB and 0.36 to 0.63 GB, which bears it out.
Spread over all 67 s that were left, it is 40 MB/s, against about 35 MB/s for their spares. Nothing rations it. A dealer's own repairs wait for the pacer, but a standby's do not, and the pacer does not see the kernel's and the tunnel's part anyway.

### 2. The returned dealers did not get back to work

In their busiest windows, all 16 returned machines were 97.6 to 99.9% busy or stolen, with a median run queue of 67. The other 48 had medians of 90% and 29.

| The returned dealer | | A dealer that stayed |
|---|---|---|
| Mean time to sign for a column, over the whole run | 4.4 s, so about 7 s after the return | 24 to 116 ms |
| Shares acknowledged | 275,000, about what was due before the cut | 1.5 to 1.7 million |
| Blocks that it fetched, and so did not seal itself | 175, of about 180 since the cut | 3 |
| Manifests that it fetched | 4,399 | Next to none |

About 600 deliveries reached it and were never unsealed. The timers put their wait ahead of unsealing, where three slots take public parts in the order of arrival.
**Why those slots were so slow is not known.** The dealer used only 26 s of CPU after second 45, so it waited. The store's lock, the disk that it shares with nine standbys, and the run queue could each explain it. There is no profile of blocking.

This keeps the loss's costs alive. A healthy dealer searched for spares in three quarters of all batches from the cut to the end, and fetched about 20 columns each time. So most of the 16 seats seem to have fared as this one did. And a batch that its dealer lacks is one more rebuild for a pool.
By arithmetic, new batches alone are then worth up to 44 MB/s to each returned machine, before any backlog. So the state can feed itself.

### 3. A dealer that is behind costs more turns than one that is away

Dealers pass at once over a proposer to which they have no link. One that has a link is waited for, and any message from it ends its being silent, even one about an old height.
[The rules for waiting](ibft-waits.md) cut seven in eight of such turns to 210 ms, but the eighth gets the whole wait. That is twice what blocks have been taking, so 2 to 3 s here by arithmetic. It would explain gaps of 3.6 s, but the run has no log of rounds to prove it.

A trial in simulated time had 16 seats, 100 ms each way between all hosts, and 48 trades one after another in each phase. Four dealers were cut off, and then returned but got no answers to their requests for blocks and manifests. It is one run.

| Those four are | Mean, ms | p90 | Longest |
|---|---|---|---|
| Level | 1,000 | 1,000 | 1,000 |
| Away | 1,071 | 1,200 | 1,400 |
| Back, and behind | 1,167 | 1,500 | 2,110 |

So it lengthens the tail. It is too small to explain why the block's stage tripled.

### 4. Gateways

The returned gateway's first eight batches took 10 to 13 s for their signatures, and 18 to 21 s for their acks. It was of no use until second 72. Those may be batches from during the cut, which was not checked.
The other gateways' building rose to 3 and 10 s as members' retries piled up. That came with the slow acks, and then made them worse.

## Wrong guesses

- **Nine nodes each rebuild every column.** They did not. The factor is 22 for the code, and 1.8 for repeats.
- **Catching up eats the healthy dealers' own CPU.** In seconds 45 to 65, serving columns and manifests took 3 to 4% of it, and unsealing 22 to 27%. But that profile ends just as the columns begin, and leaves out the tunnel.
- **Returning proposers stall the blocks.** They are a part, and the smaller one.

## The design

A return should cost the others one copy of what was missed, at a rate that they choose. A returned dealer should do today's work before yesterday's. The steps are in the order of their expected gain.

| Step | What changes | Expected gain | State |
|---|---|---|---|
| 1. Suppliers | The dealers of the next three seats give a pool its columns from their spares, under the pacer. A search asks them one at a time, after its pool and before a rebuild | 109 GB become about 5 | Built, with eight suppliers |
| 2. One copy of the manifests | A standby that is behind takes blocks and manifests from the mate before it, as it does at the tip | 21 GB become 3 | Built, as a tree and for 8 s |
| 3. A budget for the past | A dealer serves old columns and manifests from a budget of bytes, which shrinks while its own acks are slow. A pool's standbys fetch old columns only while their dealer signs in time. A vote or a draw that waits is exempt, and a floor keeps liars from stopping repair | The loop of part 2 cannot start | Built, at the asker |
| 4. The newest batch first | A dealer whose queue of public parts is older than a first trip takes the newest first. The old ones become gaps | It signs in time, so the spares end | Not built. Find first what holds the slots |
| 5. Behind counts as away | A dealer that knows of a seal several blocks past its own tip says so, and the others pass over its turn as if it had no link. A liar can give up its turn already | The third row of part 3 becomes the second | Not built |

Having standbys wait for their dealer, which may use the spares, was the other way to get step 1. Bundles do that already, for 4 s. On the grid the dealer was the slowest node of its pool, so they would have rebuilt all the same.

## The patches that came before step 1

`TestAReturningPoolTakesInAboutWhatItMissed` counts the columns that come into a returning pool for each batch that it missed. Each cell is one run in simulated time, where work and bytes take no time.

| Seats, and nodes in a pool | Before | With the patch | Time to be stocked, s |
|---|---|---|---|
| 7 and 2 | 3.0 | 1.4 | 3.6, and 3.9 with it |
| 16 and 3 | 6.0 | 1.2 | 3.0, and 4.0 with it |

The figure before is exactly f + 1, which is 22 on the grid.

**It did not go in as it was,** because its costs were not measured. Where there are no spares, as after a wipe or a handover, it adds three round trips to each rebuild, which matters on long links.
A lying standby can make three dealers decode for it, and take turns from dealers' own repairs. One dealer may also decode a pool's whole backlog.
`TestAPoolWithoutItsDealerRebuildsEachColumnOnce` fails with it, having fetched 8 columns where it expects a rebuild's 24. That test must be given dealers with no spares. The other tests were not judged.

A second patch, which was [written apart from this one](what-a-batch-waits-for.md), lets every dealer answer any standby from its spares. That spreads the work better, but has no limit on it.

## What was built

[The specification](../docs/spec/fetching.md#suppliers) has the rules. This is why they differ from the design.

### Step 1. Suppliers

- **Eight suppliers, and not the next three seats.** Only a dealer that acknowledged a batch has its spares, and the gateway holds up to 20 seats in reserve. So a node reads the certificate, and asks two of its suppliers that are in it. The eight are seven seats apart, so most are at other sites in either layout.
- **The limit is a quarter of one core for all standbys,** in a queue of the pacer apart from dealers' repairs. A budget of bytes was weighed and dropped, since an honest burst would exceed it and turn into rebuilds, which cost 22 times more.
- **No harm without spares.** A seat that acknowledged or sealed the batch asks no supplier, which covers most of a wipe. Nor does one ask for an earlier epoch. After eight misses only one search in 16 asks. In simulated time, 40 rebuilds in a row then take at most a quarter longer, with no more columns.

The simulated pools now take in 1.2 to 1.7 columns for each that they missed (20 runs), where it was 3.0. With 16 seats and pools of three it is 1.5, where it was 6.0. It is over 1 because a dealer and its standby may each fetch one.

### Step 3. A floor while the dealer is strained

The design had the serving dealer keep the budget. But a fetcher takes a delay or a refusal as a reason to ask 22 others, so that would send more when things are slow. So the asker holds back, on its own dealer's word.
A lying dealer can hold its standbys to 4 MiB of columns a second for one minute in ten. **On a fast link that is time which F3 did not allow before.** F3's own link, of 1.25 times the peak's growth, carries less than that floor beside the live traffic.

### Step 2. Manifests from the pool

Asking the mate first was not enough, since it is catching up too and refuses. So a standby waits for its mate's height. A chain of nine would spend most of the time filling, so the pool is a tree.
A mate can lie about its height, so the spell ends after 8 s, whatever it gained. A wait of W costs W(1 + r), where r is the ledger's growth over the link's spare rate. F3 leaves 10 s + 2Tr for it after T seconds away, which covers 8 s from a backlog of 100,000 trades at the peak.
A spell that goes on while it gains was weighed, and dropped because a liar could stretch it beyond that.

## What each step gained

These ran on an idle machine of 32 EPYC cores, the builds in turn. Every trade was saved, with no violation. Each figure is the worst p99 to the receipt in any 10 s, in ms.

**Step 1 alone,** in `site_outage` at 3% with 128 nodes, ran once for each build.

| Build | Worst p99 | Dealers' bytes sent for a deal | Standbys' µs for a deal | The machine's CPU, 3 to 8 s after the return |
|---|---|---|---|---|
| 5ec85734 | 2,993 | 123,856 | 2,499 | 91 to 98% |
| With step 1 | 1,758 | 112,900 | 1,628 | 51 to 85% |

That load is too light to set off steps 2 and 3. So a heavier one had the same sites, 16 dealers, 96 nodes, four gateways and 4,500 bare trades a second, with one site cut off from second 6 to second 41. All its nodes share one disk.

| Build | Worst p99 | Longest mean time to sign at a healthy dealer, ms | Columns were whole after, s |
|---|---|---|---|
| Step 1 (a45f0161) | 4,513, 3,813, 3,859 | 37, 616, 404 | 10 to 14 |
| Steps 1 to 3, with a strain that lasts 5 s | 1,612, 2,041, 1,969 | 192, 265, 184 | 12 to 17 |

The host kept 174 s of CPU from the first run of step 1, and its load was late. These runs do not separate steps 2 and 3. Most is probably step 3, since those standbys were over 256 blocks behind, and ranges then still brought manifests with them. They no longer do during a spell.
In two of the three runs, the slowest seconds came 4 to 7 s after the return, when the strain had lapsed and every pool was let loose. So it now lasts 30 s.

For step 2, three healthy dealers sent 58 MB of blocks and manifests around the return of a pool of six, against 89 MB with step 1 alone. That is one run of each, on four crowded cores whose load was late throughout, so only the bytes say anything.

**The whole change,** at ffda1ad8, ran three times in each load, with no older build beside it. From the second pair on, the host kept a quarter or more of the CPU, so only the first pair measures the ledger. No run that ended found a violation.

| Load | First run | Second | Third |
|---|---|---|---|
| `site_outage` at 3% | 1,728, and 2,371 to hearing | Stopped unfinished after 145 s | 8,687, with the load 5 s late |
| The heavier one | 1,500 | 2% unsaved, with the load 32 s late | 15,130, with the load 12 s late |

So `site_outage` has met its 2 s in two quiet runs, one with step 1 alone. The longer strain has one quiet run.

## What is left

- **The first three seconds of a return still have a p99 of about 3 s,** in the light load. The returned dealers were level within 3 s and signed in 10 ms, and only one sample of 46 saw a round above 0. But the returned gateways finished no batch from 1.5 s to 4 s after the return, and the slowest trades spent 0.7 s in retries. Their links are dialled again only every 3 s at worst. That cause is inferred.
- So those runs show no gain to be had from steps 4 and 5, which are not built. The grid may.
- A pool that missed a handover still rebuilds, because the spares are with the last committee. A test is expected to fail for that.
- Nothing here has run on the grid. There, record each second the stages' times and the bytes by method, on a returned dealer and on a healthy one.
